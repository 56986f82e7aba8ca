package com.dellwyn.skyline.cli;

import com.dellwyn.skyline.api.Member;
import com.dellwyn.skyline.api.SkylineResponse;
import com.dellwyn.skyline.cli.output.AnswerTable;
import com.dellwyn.skyline.cli.output.Json;
import com.dellwyn.skyline.cli.output.Terminal;
import com.dellwyn.skyline.client.SkylineClient;
import java.io.PrintWriter;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "query", description = "Print the answer for a pickup once.")
final class QueryCommand extends ClientCommand {
    @Mixin
    QueryOptions query = new QueryOptions();

    @Override
    void runWithClient(SkylineClient client, PrintWriter out) {
        if (query.json && !query.window.isRanked()) {
            out.println(
                    Json.formatMessage(client.querySkyline(query.createRequest().build())));
            return;
        }
        int rowLimit = query.window.getLimit(Integer.MAX_VALUE);
        SkylineResponse answer = client.querySkyline(
                query.window.addSelection(query.createRequest(), rowLimit).build());
        List<Member> shown =
                AnswerTable.selectMembers(answer.getTrucksList(), query.window.createComparator(), rowLimit);
        if (query.json) {
            out.println(Json.formatMessage(
                    answer.toBuilder().clearTrucks().addAllTrucks(shown).build()));
            return;
        }
        if (!shown.isEmpty()) {
            out.println(String.join("\n", AnswerTable.formatMembers(shown, "PROBABILITY")));
        }
        out.println(AnswerTable.formatSummary(shown.size(), answer.getTotalCount(), answer.getStale()));
        if (answer.hasHint()) {
            out.println(Terminal.escapeText("Hint: " + answer.getHint() + "."));
        }
    }
}
