package jdk.incubator.vector;

public record ByteVector(byte lane) implements Vector<Byte> {
    public static final VectorSpecies<Byte> SPECIES_PREFERRED = () -> 1;
    public static final VectorSpecies<Byte> SPECIES_512 = SPECIES_PREFERRED;

    public static ByteVector broadcast(VectorSpecies<Byte> species, byte value) {
        return new ByteVector(value);
    }

    public static ByteVector fromArray(VectorSpecies<Byte> species, byte[] array, int offset) {
        return new ByteVector(array[offset]);
    }

    /** The engine compares bytes only with {@link VectorOperators#LE}. */
    public VectorMask<Byte> compare(VectorOperators.Comparison operator, Vector<Byte> other) {
        return new VectorMask<>(lane <= ((ByteVector) other).lane);
    }

    public byte reduceLanes(VectorOperators.Associative operator) {
        return lane;
    }

    public VectorMask<Byte> compare(VectorOperators.Comparison operator, byte other) {
        return new VectorMask<>(lane <= other);
    }
}
