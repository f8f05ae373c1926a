package dev.tidemark.systemtests.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import dev.tidemark.core.SqlType;
import dev.tidemark.sql.value.Texts;
import dev.tidemark.sql.value.TypeNames;
import dev.tidemark.sql.value.ValueFormats;
import dev.tidemark.systemtests.postgres.ExpressionOracle.Term;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares functions, operators, casts and formats with PostgreSQL on seeded random operands. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class ExpressionDifferentialTest {
    private static final int TRIAL_COUNT = Integer.getInteger("tidemark.trials", 60);
    private static final List<String> TYPES = List.of(
            "bool int2 int4 int8 numeric float4 float8 text varchar bpchar bytea uuid date time timestamp timestamptz interval jsonb _int4 _text _timestamptz"
                    .split(" "));
    /** Each line has names, a colon, and the lists of sample kinds with which each name is called. */
    private static final String CALLS = """
            + - * / : int2,int2 int4,int4 int8,int8 int2,int8 numeric,numeric int8,numeric float4,float4 float8,float8 float4,int4 numeric,float8
            % mod : int2,int2 int4,int4 int8,int8 numeric,numeric
            & | # : int2,int2 int4,int8
            << >> : int2,int4 int4,int4 int8,int4
            - @ abs : int2 int4 int8 numeric float4 float8
            gcd lcm : int4,int4 int8,int8
            to_hex ~ : int4 int8
            round trunc ceil floor sign sqrt : int4 numeric float8
            round trunc : numeric,count
            exp ln log scale trim_scale : numeric
            log div : numeric,numeric
            ^ : numeric,count numeric,numeric
            = <> < >= : bool,bool int2,int8 int8,numeric numeric,numeric float4,float8 float4,int4 float8,float8 text,text text,varchar bytea,bytea uuid,uuid
            = < : date,timestamptz timestamp,timestamptz time,time interval,interval jsonb,jsonb _int4,_int4 _text,_text
            greatest least nullif : int4,int4 int4,numeric text,text date,timestamp float8,float8
            num_nulls num_nonnulls : int4,text,bool
            || : text,text text,int4 bool,text text,timestamptz bytea,bytea jsonb,jsonb _int4,_int4 _int4,int4 int4,_int4 varchar,bpchar
            length octet_length md5 : text bytea
            bit_length : text
            lower upper initcap reverse ascii quote_ident btrim ltrim rtrim : text
            chr : int4
            strpos starts_with btrim ltrim rtrim string_to_array : text,text
            left right repeat substr lpad rpad : text,count
            substr : text,count,count bytea,count,count
            lpad rpad : text,count,text
            overlay : text,text,count text,text,count,count
            replace translate : text,text,text
            split_part : text,text,count
            concat concat_ws : text,int4,bool text,timestamptz,_text
            quote_literal quote_nullable : text int4 date
            format : text,text
            encode : bytea,encoding
            sha256 : bytea
            get_byte : bytea,count
            ~~ !~~ ~~* : text,like
            ~ ~* !~ substring regexp_match regexp_split_to_array regexp_count regexp_substr : text,regex
            regexp_replace : text,regex,text,flags
            + - : date,int4 date,interval time,interval timestamp,interval timestamptz,interval interval,interval
            + : date,time interval,timestamptz
            - age : timestamp,timestamp timestamptz,timestamptz date,date
            * / : interval,float8 interval,count
            - justify_days justify_hours justify_interval : interval
            extract date_part date_trunc : unit,date unit,time unit,timestamp unit,timestamptz unit,interval
            date_trunc : unit,timestamptz,zone
            timezone : zone,timestamp zone,timestamptz
            date_bin : interval,timestamptz,timestamptz
            to_char : timestamp,template timestamptz,template
            to_char : int2,digits int8,digits numeric,digits
            to_timestamp : float8 int4
            isfinite : date timestamptz
            make_date make_time make_interval : count,count,count
            make_timestamp make_timestamptz : int2,count,count,count,count,count
            -> ->> - : jsonb,text jsonb,count
            #> #>> #- - ?| ?& : jsonb,_text
            @> <@ : jsonb,jsonb _int4,_int4
            ? jsonb_extract_path_text : jsonb,text
            jsonb_typeof jsonb_array_length jsonb_strip_nulls : jsonb
            jsonb_set : jsonb,_text,jsonb jsonb,_text,jsonb,bool
            to_jsonb : bool numeric float8 text date timestamp timestamptz interval bytea _text
            jsonb_build_array jsonb_build_object : text,int4 int4,jsonb,bool,_int4
            && array_cat : _int4,_int4
            cardinality array_ndims : _int4
            array_length array_lower array_position array_remove array_append : _int4,count
            array_to_string : _text,text _timestamptz,text _int4,text,text
            """;

    private final ExpressionOracle oracle = new ExpressionOracle();

    ExpressionDifferentialTest() throws SQLException {}

    @AfterAll
    void closeOracle() throws SQLException {
        oracle.close();
    }

    static Stream<String> listCalls() {
        return CALLS.lines();
    }

    static List<String> listTypes() {
        return TYPES;
    }

    @ParameterizedTest
    @MethodSource("listCalls")
    void callsAgree(String line) {
        SampleValues samples = new SampleValues(line.hashCode());
        String[] parts = line.split(" : ", 2);
        for (String name : Splitter.on(' ').split(parts[0])) {
            for (String kinds : Splitter.on(' ').split(parts[1])) {
                for (int trial = 0; trial < TRIAL_COUNT; trial++) {
                    oracle.compareTerm(Term.createCall(
                            name,
                            Splitter.on(',')
                                    .splitToStream(kinds)
                                    .map(kind -> generateTerm(samples, kind))
                                    .toList()));
                }
            }
        }
        oracle.assertAgreement();
    }

    @ParameterizedTest
    @ValueSource(strings = {"+", "-", "*", "/", "%", "^", "||", "=", "<", "~~", "->", "@>", "greatest", "round"})
    void resolutionAgreesForEveryPairOfTypes(String name) {
        List<Term> operands = Stream.concat(
                        TYPES.stream().map(Term.createLiteral(null)::castTo), Stream.of(Term.createLiteral(null)))
                .toList();
        for (Term left : operands) {
            // PostgreSQL has more types, so an untyped left operand is ambiguous more often.
            boolean isUntyped = left == operands.getLast();
            operands.forEach(right -> oracle.compareTerm(
                    Term.createCall(name, List.of(left, right)),
                    (expected, actual) -> expected.equals(actual) || (isUntyped && expected.equals("error 42725"))));
        }
        oracle.assertAgreement();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "YYYY-MM-DD",
                "YYYYMMDDHH24MISS",
                "FMDD/FMMM/YYYY HH:MI AM",
                "DD Mon YYYY HH24:MI:SS.MS",
                "Month DD, YYYY",
                "YYYY-MM-DD\"T\"HH24:MI:SS.US"
            })
    void templatesReadWhatTheyPrint(String template) {
        SampleValues samples = new SampleValues(template.hashCode());
        for (int trial = 0; trial < TRIAL_COUNT; trial++) {
            Term timestamp =
                    Term.createLiteral(samples.generateRandomText("timestamp")).castTo("timestamp");
            List<Term> arguments = List.of(
                    Term.createCall("to_char", List.of(timestamp, Term.createLiteral(template))),
                    Term.createLiteral(template));
            oracle.compareTerm(Term.createCall("to_timestamp", arguments));
            oracle.compareTerm(Term.createCall("to_date", arguments));
        }
        oracle.assertAgreement();
    }

    @Test
    void powerWithOverThousandDigitsAgrees() {
        oracle.compareTerm(Term.createCall(
                "^",
                Stream.of("0.000390462", "-327.99734")
                        .map(text -> Term.createLiteral(text).castTo("numeric"))
                        .toList()));
        oracle.assertAgreement();
    }

    @ParameterizedTest
    @MethodSource("listTypes")
    void castsAgree(String source) {
        SampleValues samples = new SampleValues(source.hashCode());
        for (int trial = 0; trial < TRIAL_COUNT; trial++) {
            Term operand = generateTerm(samples, source);
            TYPES.forEach(target -> oracle.compareTerm(
                    operand.castTo(target), (expected, actual) -> isReadAlike(target, expected, actual)));
            Stream.of(
                            operand.castTo("varchar", 2),
                            operand.castTo("bpchar", 3),
                            operand.castTo("numeric", 6, 2),
                            operand.castTo("numeric", 3, -2),
                            operand.castTo("timestamptz", 0),
                            operand.castTo("interval", 1))
                    .forEach(oracle::compareTerm);
        }
        oracle.assertAgreement();
    }

    /** Tidemark accepts fewer spellings of dates, intervals and floats than PostgreSQL, but must never read one differently. */
    @ParameterizedTest
    @MethodSource("listTypes")
    void damagedInputIsRefusedOrReadAlike(String type) {
        SampleValues samples = new SampleValues(type.hashCode());
        boolean mayRefuse = isDateTime(type) || type.startsWith("float");
        for (String text : SampleValues.getBoundaryCases(type)) {
            oracle.compareTerm(Term.createLiteral(text).castTo(type));
            for (int trial = 0; trial < TRIAL_COUNT; trial++) {
                oracle.compareTerm(
                        Term.createLiteral(samples.mutateText(text)).castTo(type),
                        (expected, actual) -> isReadAlike(type, expected, actual)
                                || (ExpressionOracle.isError(actual)
                                        && (mayRefuse || ExpressionOracle.isError(expected))));
            }
        }
        oracle.assertAgreement();
    }

    @ParameterizedTest
    @MethodSource("listTypes")
    void binaryFormatsAgree(String typeName) throws SQLException {
        SampleValues samples = new SampleValues(typeName.hashCode());
        SqlType type = TypeNames.resolveType(typeName, List.of());
        String sendFunction = queryResult("SELECT typsend FROM pg_type WHERE typname = '" + typeName + "'")
                .getString(1);
        for (int trial = 0; trial < TRIAL_COUNT; trial++) {
            Term term = generateTerm(samples, typeName);
            Object value = ExpressionOracle.evaluateExpression(term.binder().get());
            if (value != null) {
                byte[] expected = queryResult("SELECT " + sendFunction + "(" + term.sql() + ")")
                        .getBytes(1);
                assertThat(ValueFormats.formatBinary(value, type))
                        .as(term.sql())
                        .isEqualTo(expected);
                assertThat(ValueFormats.parseBinary(expected, 0, expected.length, type))
                        .as(term.sql())
                        .isEqualTo(value);
            }
        }
    }

    /** A {@code bpchar} without a length keeps no trailing spaces here, and an invalid date may get either of two SQLSTATEs. */
    private static boolean isReadAlike(String type, String expected, String actual) {
        if (type.equals("bpchar")) {
            return Texts.stripTrailingSpaces(expected).equals(Texts.stripTrailingSpaces(actual));
        }
        return expected.equals(actual)
                || (isDateTime(type) && expected.equals("error 22008") && actual.equals("error 22007"));
    }

    private static boolean isDateTime(String type) {
        return type.contains("time") || type.equals("date") || type.equals("interval");
    }

    private ResultSet queryResult(String sql) throws SQLException {
        Statement statement = oracle.getConnection().createStatement();
        ResultSet result = statement.executeQuery(sql);
        result.next();
        return result;
    }

    private static Term generateTerm(SampleValues samples, String kind) {
        return Term.createLiteral(samples.generateText(kind)).castTo(SampleValues.getTypeName(kind));
    }
}
