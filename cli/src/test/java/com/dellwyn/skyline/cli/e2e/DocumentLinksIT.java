package com.dellwyn.skyline.cli.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.Test;

final class DocumentLinksIT {
    private static final Pattern RELATIVE_LINK = Pattern.compile("\\]\\(([^):#\\s]+)[)#]");

    @Test
    void linksOfTheManualLeadToFilesOfTheDistribution() throws IOException {
        try (var distribution = new Distribution()) {
            List<Path> targets = new ArrayList<>();
            for (String directoryName : List.of(".", "docs")) {
                for (File page : FileUtils.listFiles(
                        distribution.directory.resolve(directoryName).toFile(), new String[] {"md"}, false)) {
                    RELATIVE_LINK
                            .matcher(Files.readString(page.toPath()))
                            .results()
                            .forEach(link -> targets.add(page.toPath().resolveSibling(link.group(1))));
                }
            }

            assertThat(targets).isNotEmpty().allMatch(Files::exists);
        }
    }
}
