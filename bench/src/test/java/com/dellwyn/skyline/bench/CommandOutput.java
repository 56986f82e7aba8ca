package com.dellwyn.skyline.bench;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.Arrays;
import java.util.stream.Stream;
import picocli.CommandLine;

/** The exit code and the two output streams of a command. */
record CommandOutput(int exitCode, String out, String err) {
    /** Runs a command with {@code options}, separated by spaces, followed by {@code arguments}. */
    static CommandOutput runCommand(Object command, String options, String... arguments) {
        StringWriter out = new StringWriter();
        StringWriter err = new StringWriter();
        int exitCode = new CommandLine(command)
                .setOut(new PrintWriter(out, true))
                .setErr(new PrintWriter(err, true))
                .execute(Stream.concat(Arrays.stream(options.split(" ", -1)), Arrays.stream(arguments))
                        .toArray(String[]::new));
        return new CommandOutput(exitCode, out.toString(), err.toString());
    }

    /** Returns a numeric field of the JSON object on the last line of the standard output. */
    double getNumber(String field) throws IOException {
        assertThat(out).as(err).isNotEmpty();
        JsonNode value =
                new ObjectMapper().readTree(out.lines().toList().getLast()).path(field);
        assertThat(value.isNumber()).as("%s in %s%s", field, out, err).isTrue();
        return value.asDouble();
    }
}
