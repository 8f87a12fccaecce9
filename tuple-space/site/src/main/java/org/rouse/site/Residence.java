package org.rouse.site;

/**
 * Where a building is kept.
 *
 * @param site empty for the data centres
 * @param replicas zero for the usual number there
 */
public record Residence(String site, int replicas) {
    public static final Residence USUAL = new Residence(Place.DATA_CENTRES, 0);

    public String describe() {
        return Place.describe(site)
                + (replicas == 0 ? "" : replicas == 1 ? " (1 replica)" : " (" + replicas + " replicas)");
    }
}
