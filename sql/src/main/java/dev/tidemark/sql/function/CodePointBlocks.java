package dev.tidemark.sql.function;

/**
 * A set of blocks of code points, one for each bit of {@code mask}. Below U+2000, where the scripts are small, a block has 256 code
 * points. Then it has 8,192, and the last one has all the rest.
 */
record CodePointBlocks(long mask) {
    static final CodePointBlocks ALL = new CodePointBlocks(-1);

    private static final int SMALL_BLOCK_SIZE = 256;
    private static final int LARGE_BLOCK_SIZE = 8192;
    private static final int SMALL_BLOCK_COUNT = LARGE_BLOCK_SIZE / SMALL_BLOCK_SIZE;

    /** Returns the blocks of the characters of {@code text}, and that of ASCII. */
    static CodePointBlocks collectBlocks(String text) {
        return new CodePointBlocks(
                text.codePoints().mapToLong(CodePointBlocks::getBit).reduce(getBit(0), (left, right) -> left | right));
    }

    boolean containsSymbol(int symbol) {
        return (mask & getBit(symbol)) != 0;
    }

    /** Returns a code point that follows all of this set. */
    int getEndSymbol() {
        return mask >>> SMALL_BLOCK_COUNT == 0 ? LARGE_BLOCK_SIZE : Character.MAX_CODE_POINT + 1;
    }

    private static long getBit(int symbol) {
        int index = symbol < LARGE_BLOCK_SIZE
                ? symbol / SMALL_BLOCK_SIZE
                : SMALL_BLOCK_COUNT + symbol / LARGE_BLOCK_SIZE - 1;
        return 1L << Math.min(index, Long.SIZE - 1);
    }
}
