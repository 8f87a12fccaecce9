package org.rouse.site;

import java.io.StringReader;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.rouse.rules.Names;

/** Reads buildings.csv, which says where buildings are kept. */
final class BuildingTable {
    private static final String FILE = SiteFiles.BUILDINGS;
    private static final Table TABLE = new Table(FILE, List.of("building"), List.of("site", "replicas"));

    private final Map<String, Residence> residences = new TreeMap<>();
    private final Map<String, Long> lines = new HashMap<>();
    private final PlaceNames names = new PlaceNames();
    private final SiteFindings mistakes;
    private final SiteFindings warnings;

    BuildingTable(SiteFiles files, SiteFindings mistakes, SiteFindings warnings) {
        this.mistakes = mistakes.stricter();
        this.warnings = warnings;
        String text = files.files().get(FILE);
        if (text != null) {
            TABLE.read(new StringReader(text), this::add, this.mistakes::add);
        }
    }

    /** Of the buildings for which the table says anything. */
    Map<String, Residence> residences() {
        return residences;
    }

    /** A misspelt building would stay in the data centres, and stop when its line does. */
    void checkAgainst(List<SiteDevice> devices, List<StoreBag> bags) {
        if (residences.isEmpty()) {
            return;
        }
        Set<String> buildings = Site.buildingsOf(devices, bags);
        for (String building : residences.keySet()) {
            if (!buildings.contains(building)) {
                mistakes.add(
                        FILE,
                        lines.getOrDefault(building, 0L),
                        "no device or bag is in the building " + Names.quoted(building)
                                + Names.suggestion(building, buildings));
            }
        }
        Map<String, String> firstByCell = new HashMap<>();
        Set<String> told = new HashSet<>();
        for (SiteDevice device : devices) {
            String first = firstByCell.computeIfAbsent(device.cell(), cell -> device.building());
            if (!siteOf(first).equals(siteOf(device.building())) && told.add(device.cell())) {
                warnings.add(
                        FILE,
                        0,
                        first + " and " + device.building() + " share the gateway " + device.cell()
                                + " but not a site, so it may not serve while a line is down; keep them at one site");
            }
        }
    }

    String siteOf(String building) {
        return residences.getOrDefault(building, Residence.USUAL).site();
    }

    private void add(Row row) {
        row.doubts().forEach(doubt -> warnings.add(FILE, 0, doubt));
        Residence residence = new Residence(names.name(row, "site"), row.has("replicas") ? replicas(row) : 0);
        if (residence.equals(Residence.USUAL) && !row.has("building")) {
            return;
        }
        String building = row.required("building");
        Long earlier = lines.putIfAbsent(building, row.line());
        if (earlier != null && !residence.equals(residences.getOrDefault(building, Residence.USUAL))) {
            throw row.bad("building", "is also on line " + earlier + "; remove one row");
        }
        if (!residence.equals(Residence.USUAL)) {
            residences.put(building, residence);
        }
    }

    private static int replicas(Row row) {
        long replicas = row.whole("replicas");
        if (replicas != 1 && replicas != 3 && replicas != 5) {
            throw row.bad("replicas", "is not 3 or 5, or 1 for a lone coordinator");
        }
        return (int) replicas;
    }
}
