package com.dellwyn.skyline.cli;

import com.dellwyn.skyline.api.NameList;
import com.dellwyn.skyline.api.SkylineRequest;
import com.dellwyn.skyline.cli.transfer.NameText;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that select the trucks which a query compares. */
final class FilterOptions {
    @Option(names = "--equipment", paramLabel = "NAME", description = "Compare only trucks with this equipment.")
    @Nullable
    String equipment;

    @Option(
            names = "--require-tags",
            paramLabel = "TAG",
            split = ",",
            description = "Compare only trucks with all of these tags.")
    @Nullable
    List<String> requiredTags;

    @Option(
            names = "--only-carriers",
            paramLabel = "ID",
            split = ",",
            description = "Compare only trucks of these carriers.")
    @Nullable
    List<String> onlyCarriers;

    @Option(names = "--only-carriers-file", paramLabel = "FILE", description = "The same, with one id per line.")
    @Nullable
    Path onlyCarriersFile;

    @Option(
            names = "--exclude-carriers",
            paramLabel = "ID",
            split = ",",
            description = "Compare no truck of these carriers.")
    @Nullable
    List<String> excludedCarriers;

    @Option(names = "--exclude-carriers-file", paramLabel = "FILE", description = "The same, with one id per line.")
    @Nullable
    Path excludedCarriersFile;

    void setFilters(SkylineRequest.Builder request) {
        Optional.ofNullable(equipment).ifPresent(request::setEquipment);
        readNames(requiredTags, null, NameText::parseTag).ifPresent(request::setRequireTags);
        readNames(onlyCarriers, onlyCarriersFile, NameText::parseCarrierId).ifPresent(request::setOnlyCarriers);
        readNames(excludedCarriers, excludedCarriersFile, NameText::parseCarrierId)
                .ifPresent(request::setExcludeCarriers);
    }

    private static Optional<NameList> readNames(
            @Nullable List<String> values, @Nullable Path file, UnaryOperator<String> parser) {
        if (values == null && file == null) {
            return Optional.empty();
        }
        List<String> names = new ArrayList<>(values == null ? List.of() : values);
        if (file != null) {
            try {
                for (String line : Files.readAllLines(file)) {
                    NameText.checkIsOneCell(file, line);
                    names.add(line);
                }
            } catch (IOException e) {
                throw new IllegalArgumentException("cannot read the carriers in %s as UTF-8: %s".formatted(file, e), e);
            }
        }
        return Optional.of(NameList.newBuilder()
                .addAllNames(names.stream()
                        .map(parser)
                        .filter(name -> !name.isEmpty())
                        .toList())
                .build());
    }
}
