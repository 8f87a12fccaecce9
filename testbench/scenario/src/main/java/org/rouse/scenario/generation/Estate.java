package org.rouse.scenario.generation;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.rouse.rules.Names;
import org.rouse.site.Place;

/** A generated scenario's buildings, how many cells each has, and where each is kept. */
final class Estate {
    private static final int BUILDINGS_A_CENSUS = 14;
    private static final int CELLS_A_HOSPITAL_BUILDING = 11;
    private static final double CLINICS_A_CELL = 800.0 / 3_000;

    private final List<String> buildingByCell = new ArrayList<>();
    private final Map<String, String> siteByBuilding = new LinkedHashMap<>();
    private final Map<String, List<String>> buildingsBySite = new LinkedHashMap<>();

    private Estate() {}

    /** Buildings of one size, all kept in the data centres. */
    static Estate campus(Recipe recipe) {
        Estate estate = new Estate();
        int[] cells = new int[recipe.buildingCount()];
        for (int cell = 0; cell < recipe.cells(); cell++) {
            cells[cell * cells.length / recipe.cells()]++;
        }
        Arrays.stream(cells).forEach(count -> estate.add(Place.DATA_CENTRES, count));
        return estate;
    }

    /** Hospitals of very different sizes on sites of their own, and clinics of one cell. */
    static Estate healthSystem(Recipe recipe, Dice dice) {
        Estate estate = new Estate();
        int sites = recipe.siteCount();
        Recipe.need(
                recipe.cells() > sites,
                "each site needs a cell, and so does one clinic; raise --cells or lower --sites");
        int clinics = Math.min(recipe.cells() - sites, (int) Math.max(1, Math.rint(recipe.cells() * CLINICS_A_CELL)));
        List<Integer> hospitals = shareOut(recipe.cells() - clinics, sites, dice);
        for (int site = 0; site < sites; site++) {
            int buildings = Math.max(1, Math.round(hospitals.get(site) / (float) CELLS_A_HOSPITAL_BUILDING));
            for (int cells : shareOut(hospitals.get(site), buildings, dice)) {
                estate.add(Campus.numbered("hospital-", site + 1), cells);
            }
        }
        IntStream.range(0, clinics).forEach(clinic -> estate.add(Place.DATA_CENTRES, 1));
        return estate;
    }

    /** Each part has at least one, and the largest comes first. */
    private static List<Integer> shareOut(int total, int parts, Dice dice) {
        double[] weights = DoubleStream.generate(() -> dice.logNormal(0.9))
                .limit(parts)
                .sorted()
                .toArray();
        double weightLeft = Arrays.stream(weights).sum();
        int left = total - parts;
        List<Integer> shares = new ArrayList<>();
        for (double weight : weights) {
            int more = (int) Math.round(left * weight / weightLeft);
            shares.add(0, 1 + more);
            left -= more;
            weightLeft -= weight;
        }
        return shares;
    }

    private void add(String site, int cells) {
        String building = Campus.numbered("b", siteByBuilding.size() + 1);
        siteByBuilding.put(building, site);
        buildingsBySite.computeIfAbsent(site, any -> new ArrayList<>()).add(building);
        buildingByCell.addAll(Collections.nCopies(cells, building));
    }

    String buildingOf(int cell) {
        return buildingByCell.get(cell);
    }

    List<String> firstBuildingOfEachHospital() {
        return sites().stream()
                .map(site -> requireNonNull(buildingsBySite.get(site)).get(0))
                .toList();
    }

    /** Of anything whose name starts with its building. */
    String siteOf(String path) {
        return requireNonNull(siteByBuilding.get(Names.building(path)));
    }

    /** The last building. In a health system the data centres keep it. */
    String headOffice() {
        return buildingOf(buildingByCell.size() - 1);
    }

    /** Without the data centres. */
    List<String> sites() {
        return buildingsBySite.keySet().stream()
                .filter(site -> !site.equals(Place.DATA_CENTRES))
                .toList();
    }

    /** Each group of 14 buildings that are kept together counts its entrances in its first. */
    String censusOf(String building) {
        List<String> together = requireNonNull(buildingsBySite.get(siteOf(building)));
        return together.get(together.indexOf(building) / BUILDINGS_A_CENSUS * BUILDINGS_A_CENSUS) + "/census";
    }
}
