package com.dellwyn.skyline.engine.index;

/** What a row of a {@link TruckTable} stands for. */
public enum RowKind {
    /** All fixes of one truck, or of equal trucks with one fix. */
    TRUCK,
    /** All fixes of trucks that are equal, and whose nearer fixes therefore dominate each other's farther ones. */
    EQUAL_TRUCKS,
    /** Some of the fixes of a truck. The others may be anywhere, so a part is never a witness. */
    PART
}
