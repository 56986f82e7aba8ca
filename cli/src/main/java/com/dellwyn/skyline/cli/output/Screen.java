package com.dellwyn.skyline.cli.output;

import java.io.PrintWriter;
import java.util.List;

/** A block of lines that is redrawn on a terminal, and appended otherwise. */
public final class Screen {
    private static final String DISABLE_WRAPPING = "\033[?7l";
    private static final String ENABLE_WRAPPING = "\033[?7h";
    private static final String CLEAR_TO_LINE_END = "\033[K";
    private static final String CLEAR_TO_SCREEN_END = "\033[J";

    private final PrintWriter out;
    private int drawnLineCount;

    public Screen(PrintWriter out) {
        this.out = out;
    }

    public void drawLines(List<String> lines) {
        if (Terminal.getRowCount() == 0) {
            lines.forEach(out::println);
            out.println();
        } else {
            // Without wrapping, each line takes one row, so the cursor can return to the first.
            var text = new StringBuilder(DISABLE_WRAPPING);
            text.append(drawnLineCount == 0 ? "" : "\033[" + drawnLineCount + "F");
            lines.forEach(line -> text.append(CLEAR_TO_LINE_END).append(line).append('\n'));
            out.print(text.append(CLEAR_TO_SCREEN_END).append(ENABLE_WRAPPING));
            drawnLineCount = lines.size();
        }
        out.flush();
    }
}
