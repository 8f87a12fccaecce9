package org.rouse.site;

/** For how long each building's records are kept, and how much of a disk its routine decisions may take. */
public record Retention(int auditDays, int trendDays, int historyDays, int historyMib) {
    /** Six years have at most two leap days. */
    public static final Retention USUAL = new Retention(6 * 365 + 2, 400, 14, 4096);

    public String describe() {
        return "the audit for " + auditDays + " days, trends for " + trendDays + " and routine decisions for "
                + historyDays + ", in at most " + historyMib + " MiB a building";
    }
}
