package dev.tidemark.sql.value;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import com.google.common.base.Suppliers;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The abbreviations of time zones. Each stands for an offset, or for a region if its offset has changed over time. */
public final class ZoneAbbreviations {
    private static final Map<String, String> MEANINGS =
            Splitter.on(' ').withKeyValueSeparator('=').split("""
            ACDT=+1030 ACSST=+1030 ACST=+0930 ACT=-05 ACWST=+0845 ADT=-03 AEDT=+11 AESST=+11 AEST=+10 AFT=+0430 AKDT=-08 \
            AKST=-09 ALMST=+07 ALMT=+06 AMST=Asia/Yerevan AMT=-04 ANAST=Asia/Anadyr ANAT=Asia/Anadyr \
            ARST=America/Argentina/Buenos_Aires ART=America/Argentina/Buenos_Aires AST=-04 AWSST=+09 AWST=+08 AZOST=+00 \
            AZOT=-01 AZST=Asia/Baku AZT=Asia/Baku BDST=+02 BDT=+06 BNT=+08 BORT=+08 BOT=-04 BRA=-03 BRST=-02 BRT=-03 \
            BST=+01 BTT=+06 CADT=+1030 CAST=+0930 CCT=+08 CDT=-05 CEST=+02 CET=+01 CETDST=+02 CHADT=+1345 CHAST=+1245 \
            CHUT=+10 CKT=Pacific/Rarotonga CLST=-03 CLT=America/Santiago COT=-05 CST=-06 CXT=+07 DAVT=Antarctica/Davis \
            DDUT=+10 EASST=Pacific/Easter EAST=Pacific/Easter EAT=+03 EDT=-04 EEST=+03 EET=+02 EETDST=+03 EGST=+00 \
            EGT=-01 EST=-05 FET=+03 FJST=+13 FJT=+12 FKST=Atlantic/Stanley FKT=Atlantic/Stanley FNST=-01 FNT=-02 \
            GALT=-06 GAMT=-09 GEST=Asia/Tbilisi GET=Asia/Tbilisi GFT=-03 GILT=+12 GMT=+00 GYT=America/Guyana HKT=+08 \
            HST=-10 ICT=+07 IDT=+03 IOT=Indian/Chagos IRKST=Asia/Irkutsk IRKT=Asia/Irkutsk IRT=+0330 IST=+02 JAYT=+09 \
            JST=+09 KDT=+10 KGST=+06 KGT=Asia/Bishkek KOST=Pacific/Kosrae KRAST=Asia/Krasnoyarsk KRAT=Asia/Krasnoyarsk \
            KST=+09 LHDT=Australia/Lord_Howe LHST=+1030 LIGT=+10 LINT=Pacific/Kiritimati LKT=Asia/Colombo \
            MAGST=Asia/Magadan MAGT=Asia/Magadan MART=-0930 MAWT=Antarctica/Mawson MDT=-06 MEST=+02 MESZ=+02 MET=+01 \
            METDST=+02 MEZ=+01 MHT=+12 MMT=+0630 MPT=+10 MSD=+04 MSK=Europe/Moscow MST=-07 MUST=+05 MUT=+04 MVT=+05 MYT=+08 NDT=-0230 \
            NFT=-0330 NOVST=Asia/Novosibirsk NOVT=Asia/Novosibirsk NPT=+0545 NST=-0330 NUT=Pacific/Niue NZDT=+13 \
            NZST=+12 NZT=+12 OMSST=Asia/Omsk OMST=Asia/Omsk PDT=-07 PET=-05 PETST=Asia/Kamchatka PETT=Asia/Kamchatka \
            PGT=+10 PHT=+08 PKST=+06 PKT=+05 PMDT=-02 PMST=-03 PONT=+11 PST=-08 PWT=+09 PYST=-03 PYT=America/Asuncion \
            RET=+04 SADT=+1030 SAST=+02 SCT=+04 SGT=Asia/Singapore TAHT=-10 TFT=+05 TJT=+05 TKT=Pacific/Fakaofo \
            TMT=Asia/Ashgabat TOT=+13 TRUT=+10 TVT=+12 UCT=+00 ULAST=+09 ULAT=Asia/Ulaanbaatar UT=+00 UTC=+00 UYST=-02 \
            UYT=-03 UZST=+06 UZT=+05 VET=America/Caracas VLAST=Asia/Vladivostok VLAT=Asia/Vladivostok \
            VOLT=Europe/Volgograd VUT=+11 WADT=+08 WAKT=+12 WAST=+07 WAT=+01 WDT=+09 WET=+00 WETDST=+01 WFT=+12 WGST=-02 \
            WGT=-03 XJT=+06 YAKST=Asia/Yakutsk YAKT=Asia/Yakutsk YAPT=+10 YEKST=+06 YEKT=Asia/Yekaterinburg Z=+00 \
            ZULU=+00""");

    private static final Pattern WORD = Pattern.compile("[A-Z]{3,}");

    /** The abbreviations that some region uses in a meaning other than that of {@link #MEANINGS}. */
    private static final Supplier<Set<String>> LOCAL_ABBREVIATIONS =
            Suppliers.memoize(() -> RegionAbbreviations.readAllPeriods()
                    .filter(period -> !(MEANINGS.get(period.abbreviation()) instanceof String meaning
                            && ZoneId.of(meaning).equals(period.offset())))
                    .map(RegionAbbreviations.Period::abbreviation)
                    .collect(Collectors.toUnmodifiableSet()));

    private ZoneAbbreviations() {}

    /** Returns what the upper-case {@code abbreviation} means in {@code sessionZone} around the local {@code timestamp}, or null. */
    static @Nullable ZoneId findZone(String abbreviation, long timestamp, ZoneId sessionZone) {
        if (WORD.matcher(abbreviation).matches()
                && findOffset(abbreviation, timestamp, sessionZone) instanceof ZoneOffset offset) {
            return offset;
        }
        if (!(MEANINGS.get(abbreviation) instanceof String meaning)) {
            return null;
        }
        ZoneId zone = ZoneId.of(meaning);
        return findOffset(abbreviation, timestamp, zone) instanceof ZoneOffset offset ? offset : zone;
    }

    /** Returns whether {@code text} may have an abbreviation whose meaning depends on the session's zone. */
    public static boolean mayDependOnSession(String text) {
        return WORD.matcher(Ascii.toUpperCase(text))
                .results()
                .anyMatch(word -> LOCAL_ABBREVIATIONS.get().contains(word.group()));
    }

    private static @Nullable ZoneOffset findOffset(String abbreviation, long timestamp, ZoneId zone) {
        return zone instanceof ZoneOffset
                ? null
                : RegionAbbreviations.getInstance(zone.getId())
                        .findOffset(abbreviation, DateTimes.toInstant(timestamp, zone))
                        .orElse(null);
    }
}
