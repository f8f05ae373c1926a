package dev.tidemark.core;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.util.List;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import org.junit.jupiter.api.Test;

class KeyCodecTest {
    @Provide
    Arbitrary<List<Object>> pairsOfOneType() {
        List<Arbitrary<?>> types = List.of(
                Arbitraries.longs(),
                Arbitraries.longs().between(-300, 300),
                Arbitraries.of(true, false),
                Arbitraries.doubles()
                        .withSpecialValue(Double.NaN)
                        .withSpecialValue(-0.0)
                        .withSpecialValue(Double.NEGATIVE_INFINITY),
                Arbitraries.bigDecimals().ofScale(3),
                Arbitraries.of("0", "0.00", "1.0", "1.00", "10", "-10", "-10.5", "0.01")
                        .map(BigDecimal::new),
                Arbitraries.of("\0", "\1", "a", "\uffff", "\ud83d\ude9a")
                        .list()
                        .ofMaxSize(3)
                        .map(parts -> String.join("", parts)),
                Arbitraries.bytes()
                        .between((byte) -2, (byte) 2)
                        .array(byte[].class)
                        .ofMaxSize(3)
                        .map(Bytes::wrap),
                Arbitraries.longs()
                        .between(-2, 2)
                        .injectNull(0.2)
                        .list()
                        .ofMaxSize(3)
                        .map(values -> Row.of(values.toArray())));
        return Arbitraries.of(types)
                .flatMap(type -> type.asGeneric().injectNull(0.05).list().ofSize(2));
    }

    @Property(seed = "1", tries = 5000)
    void byteOrderIsSqlOrderWhateverFollows(@ForAll("pairsOfOneType") List<Object> pair) {
        int expectedSign = Integer.signum(Values.compare(pair.get(0), pair.get(1)));
        assertThat(Integer.signum(KeyCodec.encode(pair.get(0)).compareTo(KeyCodec.encode(pair.get(1)))))
                .isEqualTo(expectedSign);
        Bytes longerKey = KeyCodec.encodeRow(Row.of(pair.get(0), null));
        assertThat(longerKey.compareTo(KeyCodec.getPrefixEnd(KeyCodec.encode(pair.get(1)))) < 0)
                .isEqualTo(expectedSign <= 0);
    }

    @Property(seed = "2")
    void rowsSurviveEncoding(@ForAll("pairsOfOneType") List<Object> pair) {
        assertThat(Row.wrapEncoded(Row.of(pair.toArray()).getEncoded()).getValues())
                .containsExactlyElementsOf(pair);
    }

    @Property(seed = "3")
    void encodedValueHasTheKeyOfItsValue(@ForAll("pairsOfOneType") List<Object> pair) {
        ByteReader reader = new ByteReader(Row.of(pair.toArray()).getEncoded());
        ByteWriter key = new ByteWriter(0);
        reader.readUnsigned();

        ValueCodec.skipValue(reader);
        KeyCodec.writeEncodedValue(key, reader);

        assertThat(key.toByteArray()).isEqualTo(KeyCodec.encode(pair.get(1)).getArray());
    }

    @Test
    void intervalsCompareByTheirSpan() {
        assertThat(KeyCodec.encode(new Interval(1, 0, 0)))
                .isEqualTo(KeyCodec.encode(new Interval(0, 29, Interval.MICROS_PER_DAY)))
                .isGreaterThan(KeyCodec.encode(new Interval(0, 30, -1)));
    }
}
