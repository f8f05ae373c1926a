package dev.tidemark.sql.function;

import com.google.common.base.Splitter;
import com.google.common.collect.Iterators;
import com.google.common.collect.Streams;
import dev.tidemark.core.Interval;
import dev.tidemark.core.Jsonb;
import dev.tidemark.core.Row;
import dev.tidemark.core.Values;
import dev.tidemark.sql.expression.DeferredErrors;
import dev.tidemark.sql.value.DateTimes;
import dev.tidemark.sql.value.Intervals;
import dev.tidemark.sql.value.JsonSlices;
import dev.tidemark.sql.value.Texts;
import dev.tidemark.sql.value.TimeZones;
import dev.tidemark.sql.value.ValueErrors;
import java.math.BigDecimal;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The set-returning functions. */
public final class SetFunctions {
    private static final String ZIP_SEPARATOR = ";";
    private static final OverloadTable<SetFunction> OVERLOADS = new OverloadTable<>();

    static {
        for (String type : List.of("int4", "int8")) {
            defineOverload(
                    "generate_series(%1$s,%1$s):%1$s".formatted(type), arguments -> generateIntegers(arguments, 1));
            defineOverload(
                    "generate_series(%1$s,%1$s,%1$s):%1$s".formatted(type),
                    arguments -> generateIntegers(arguments, arguments.getLong(2)));
        }
        defineOverload(
                "generate_series(numeric,numeric):numeric", arguments -> generateNumerics(arguments, BigDecimal.ONE));
        defineOverload(
                "generate_series(numeric,numeric,numeric):numeric",
                arguments -> generateNumerics(arguments, getValue(arguments, 2)));
        defineOverload(
                "generate_series(timestamp,timestamp,interval):timestamp",
                arguments -> generateTimestamps(arguments, ZoneOffset.UTC));
        defineOverload(
                "generate_series(timestamptz,timestamptz,interval,$zone):timestamptz",
                arguments -> generateTimestamps(arguments, TimeZones.getZone(getValue(arguments, 3))));
        defineOverload("generate_subscripts(int2vector,int4):int4", arguments -> generateSubscripts(arguments, 0));
        defineOverload("generate_subscripts(anyarray,int4):int4", arguments -> generateSubscripts(arguments, 1));
        defineOverload("unnest(anyarray):anyelement", arguments -> expandArray(getValue(arguments, 0)));
        defineOverload("_pg_expandarray(anyarray):x anyelement,n int4", arguments -> {
            Row array = getValue(arguments, 0);
            return IntStream.range(0, array.getWidth()).mapToObj(index -> Row.of(array.get(index), index + 1L));
        });
        defineOverload(
                "pg_get_keywords():word text",
                _ -> Texts.KEYWORDS.stream().sorted().map(Row::of));
        OVERLOADS.addOverload(
                "string_to_table(text,text):text",
                arguments -> arguments.get(0) instanceof String text
                        ? Iterators.transform(ArrayFunctions.splitText(text, (String) arguments.get(1)), Row::of)
                        : Collections.emptyIterator());
        defineOverload(
                "regexp_split_to_table(text,text):text",
                arguments -> Streams.stream(
                                PatternFunctions.splitText(getValue(arguments, 0), getValue(arguments, 1), ""))
                        .map(Row::of));
        defineOverload(
                "regexp_matches(text,text):_text",
                arguments -> PatternFunctions.findMatches(getValue(arguments, 0), getValue(arguments, 1), "")
                        .map(Row::of));
        defineOverload(
                "regexp_matches(text,text,text):_text",
                arguments -> PatternFunctions.findMatches(
                                getValue(arguments, 0), getValue(arguments, 1), getValue(arguments, 2))
                        .map(Row::of));
        defineJsonOverloads("jsonb", Jsonb::new);
        defineJsonOverloads("json", slice -> slice);
    }

    private SetFunctions() {}

    /** Returns the function for {@link ResolvedCall#function}. */
    public static SetFunction getFunction(String identifier) {
        if (!identifier.contains(ZIP_SEPARATOR)) {
            return switch (identifier) {
                case KeyConflicts.SKIP_FUNCTION -> KeyConflicts::skipConflicts;
                case KeyConflicts.UPDATE_FUNCTION -> KeyConflicts::updateConflicts;
                case DeferredErrors.CATCH_FUNCTION ->
                    arguments -> List.of(
                                    SetFunctions.<Row>getValue(arguments, 1).concat(Row.of(new Object[1])))
                            .iterator();
                case WindowFunctions.FUNCTION -> WindowFunctions::expandPartition;
                default -> OVERLOADS.getImplementation(identifier);
            };
        }
        List<String> identifiers = Splitter.on(ZIP_SEPARATOR).splitToList(identifier);
        List<Row> paddings = identifiers.stream()
                .map(part ->
                        Row.of(new Object[OVERLOADS.getSignature(part).results().size()]))
                .toList();
        return arguments -> zipRows(
                IntStream.range(0, identifiers.size())
                        .mapToObj(index -> getFunction(identifiers.get(index)).generateRows(getValue(arguments, index)))
                        .toList(),
                paddings);
    }

    /**
     * Returns the identifier of the function that runs several side by side, as a select list does, and pads the shorter
     * results with NULLs. It takes one record of arguments for each of {@code identifiers}.
     */
    public static String zipIdentifiers(List<String> identifiers) {
        return String.join(ZIP_SEPARATOR, identifiers);
    }

    private static Iterator<Row> zipRows(List<Iterator<Row>> inputs, List<Row> paddings) {
        return Stream.generate(() -> inputs)
                .takeWhile(_ -> inputs.stream().anyMatch(Iterator::hasNext))
                .map(_ -> IntStream.range(0, inputs.size())
                        .mapToObj(index -> Iterators.getNext(inputs.get(index), paddings.get(index)))
                        .reduce(Row.EMPTY, Row::concat))
                .iterator();
    }

    static List<Signature> getSignatures(String name) {
        return OVERLOADS.getSignatures(name);
    }

    private static void defineOverload(String declaration, Function<Row, Stream<Row>> body) {
        OVERLOADS.addOverload(
                declaration,
                arguments -> Arrays.asList(arguments.getValues()).contains(null)
                        ? Collections.emptyIterator()
                        : body.apply(arguments).iterator());
    }

    /** {@code wrapper} makes a value of {@code type} from a slice of one. */
    private static void defineJsonOverloads(String type, Function<String, Object> wrapper) {
        defineOverload(
                "%1$s_array_elements(%1$s):value %1$s".formatted(type),
                arguments -> JsonSlices.streamElements(getJsonText(arguments))
                        .map(element -> Row.of(wrapper.apply(element))));
        defineOverload(
                "%1$s_array_elements_text(%1$s):value text".formatted(type),
                arguments -> JsonSlices.streamElements(getJsonText(arguments))
                        .map(element -> Row.of(JsonSlices.unquote(element))));
        defineOverload(
                "%1$s_object_keys(%1$s):text".formatted(type),
                arguments -> JsonSlices.streamMembers(getJsonText(arguments)).map(member -> Row.of(member.getKey())));
        defineOverload(
                "%1$s_each(%1$s):key text,value %1$s".formatted(type),
                arguments -> JsonSlices.streamMembers(getJsonText(arguments))
                        .map(member -> Row.of(member.getKey(), wrapper.apply(member.getValue()))));
        defineOverload(
                "%1$s_each_text(%1$s):key text,value text".formatted(type),
                arguments -> JsonSlices.streamMembers(getJsonText(arguments))
                        .map(member -> Row.of(member.getKey(), JsonSlices.unquote(member.getValue()))));
        // These return the objects, from which the binder extracts the declared columns.
        OVERLOADS.addOverload(
                "$%1$s_to_record(%1$s):%1$s".formatted(type),
                arguments -> Iterators.singletonIterator(
                        Row.of(wrapper.apply(arguments.get(0) == null ? "{}" : checkObject(getJsonText(arguments))))));
        defineOverload(
                "$%1$s_to_recordset(%1$s):%1$s".formatted(type),
                arguments -> JsonSlices.streamElements(getJsonText(arguments))
                        .map(element -> Row.of(wrapper.apply(checkObject(element)))));
    }

    private static String checkObject(String text) {
        if (!text.stripLeading().startsWith("{")) {
            throw ValueErrors.createInvalidArgument("only a JSON object can become a record");
        }
        return text;
    }

    @SuppressWarnings({"unchecked", "TypeParameterUnusedInFormals"})
    private static <T> T getValue(Row arguments, int index) {
        return (T) Objects.requireNonNull(arguments.get(index));
    }

    /** The text of a {@code jsonb} value is canonical, and so is each slice of it. */
    private static String getJsonText(Row arguments) {
        return arguments.get(0) instanceof Jsonb document ? document.getText() : getValue(arguments, 0);
    }

    private static Stream<Row> expandArray(Row array) {
        return Arrays.stream(array.getValues()).map(element -> Row.of(new Object[] {element}));
    }

    private static Stream<Row> generateSubscripts(Row arguments, long lowerBound) {
        int count = arguments.getLong(1) == 1
                ? SetFunctions.<Row>getValue(arguments, 0).getWidth()
                : 0;
        return LongStream.range(lowerBound, lowerBound + count).mapToObj(Row::of);
    }

    private static Stream<Row> generateIntegers(Row arguments, long step) {
        return generateSeries(
                arguments,
                Long.signum(step),
                (Long value) -> (value + step < value) == (step < 0) ? value + step : null);
    }

    private static Stream<Row> generateNumerics(Row arguments, BigDecimal step) {
        return generateSeries(arguments, step.signum(), (BigDecimal value) -> value.add(step));
    }

    private static Stream<Row> generateTimestamps(Row arguments, ZoneId zone) {
        Interval step = getValue(arguments, 2);
        return generateSeries(
                arguments,
                Values.compare(step, Intervals.ZERO),
                (Long value) -> DateTimes.addInterval(value, step, zone));
    }

    /** {@code successor} returns null when the next value would overflow. */
    private static <T> Stream<Row> generateSeries(Row arguments, int direction, Function<T, @Nullable T> successor) {
        if (direction == 0) {
            throw ValueErrors.createInvalidArgument("step size cannot equal zero");
        }
        Object end = arguments.get(1);
        return Stream.iterate(
                        SetFunctions.<T>getValue(arguments, 0),
                        value -> value != null
                                && Integer.signum(Values.compare(value, end)) != Integer.signum(direction),
                        successor::apply)
                .map(Row::of);
    }
}
