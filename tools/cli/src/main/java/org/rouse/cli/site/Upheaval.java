package org.rouse.cli.site;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.rouse.cli.asking.ActiveHolds;
import org.rouse.client.Hold;
import org.rouse.client.RouseClient;
import org.rouse.coordinator.plans.SiteChangePreview;
import org.rouse.messages.proto.HoldRow;
import org.rouse.site.Site;

/**
 * What a change of the site would do to devices that are at work.
 *
 * @param renamed as "OLD to NEW"
 * @param otherPoints the devices that would take no part until they are installed again
 * @param otherSettings those that would go on by their old settings until then
 * @param strandedHolds a sentence for each hold that has to end first
 */
record Upheaval(
        List<String> renamed, List<String> otherPoints, List<String> otherSettings, List<String> strandedHolds) {
    static final Upheaval NONE = new Upheaval(List.of(), List.of(), List.of(), List.of());

    static Upheaval of(Site before, Site after, RouseClient client) {
        SiteChangePreview preview = new SiteChangePreview(before, after);
        List<String> stranded = new ArrayList<>();
        if (!preview.strandings().buildings().isEmpty()) {
            ActiveHolds active = ActiveHolds.of(client, "");
            stranded.addAll(preview.strandings()
                    .among(active.holds().stream().map(Upheaval::row).toList()));
            active.missing().stream()
                    .filter(preview.strandings().buildings()::contains)
                    .forEach(building -> stranded.add("no leader of " + building + " has told its holds"));
        }
        return new Upheaval(preview.renamed(), preview.otherPoints(), preview.otherSettings(), stranded);
    }

    private static HoldRow row(Hold hold) {
        return HoldRow.newBuilder()
                .setDevice(hold.device())
                .setPoint(hold.point())
                .setPriority(hold.priority())
                .setOwner(Objects.requireNonNullElse(hold.owner(), ""))
                .setUntilUs(Objects.requireNonNullElse(hold.untilUs(), 0L))
                .build();
    }
}
