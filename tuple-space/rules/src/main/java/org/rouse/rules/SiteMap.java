package org.rouse.rules;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Where bags are kept, and so at which sites a transaction's lines would lock. */
public interface SiteMap {
    /** For a cluster that keeps every building in the data centres. */
    SiteMap FLAT = new SiteMap() {
        @Override
        public String siteOf(String building) {
            return "";
        }

        @Override
        public boolean isStoreBag(String bag) {
            return false;
        }
    };

    /** Empty for the data centres, and null for a building that does not exist. */
    @Nullable
    String siteOf(String building);

    /** It may be false for every bag of a cluster that has never had a building at a site. */
    boolean isStoreBag(String bag);

    /** Whether the store bag is known to be a setting, an aggregate or a loop's state. */
    default boolean isDerived(String bag) {
        return false;
    }

    /** The version of the site that it describes, or zero if it has none. */
    default long version() {
        return 0;
    }

    /** Whether the line puts into a store bag at another site than its home's, which locks nothing there. */
    default boolean isSentFrom(String home, Line line) {
        return line instanceof Line.Put put && isAwayFrom(home, put.bag()) && canBeSent(put);
    }

    default boolean canBeSent(Line.Put put) {
        return !put.claims() && isStoreBag(put.bag());
    }

    /** Why the lines may not run at this home, or null if they may. */
    default @Nullable String objection(String home, List<Line> lines, boolean safety, boolean acrossSites) {
        for (Line line : acrossSites && !safety ? List.<Line>of() : lines) {
            String bag = line.bag();
            if (bag != null && isAwayFrom(home, bag) && (acrossSites || !isSentFrom(home, line))) {
                return bag + " is at another site than " + home
                        + ", so this would lock at two sites, for as long as a line is down."
                        + " Only put into store bags there, and let a rule there take the tuple and act"
                        + (safety ? "; safety may never run across sites" : "; or else write 'across sites' first");
            }
        }
        return null;
    }

    /** Why a client may not send these lines' puts to other sites, where nobody could refuse them any more; or null. */
    default @Nullable String objectionToSending(String home, List<Line> lines) {
        for (Line line : lines) {
            if (line instanceof Line.Put put && isSentFrom(home, put) && isDerived(put.bag())) {
                return put.bag() + " is at another site than " + home
                        + ", and its own building has to check each change"
                        + " of it. Change it in a request of its own, or write 'across sites' first";
            }
        }
        return null;
    }

    private boolean isAwayFrom(String home, String bag) {
        String site = Names.belongsToNoBuilding(bag) ? null : siteOf(Names.building(bag));
        return site != null && !site.equals(siteOf(home));
    }

    /** The building of the rule's first bag; or if that is a store bag at another site than the rule locks at, of the first that it locks. */
    default String homeOf(Rule rule) {
        String first = rule.home();
        for (Line line : rule.acrossSites() || rule.isLoop() ? List.<Line>of() : rule.lines()) {
            String bag = line.bag();
            if (bag != null && !Names.belongsToNoBuilding(bag) && !(line instanceof Line.Put && isStoreBag(bag))) {
                return isAwayFrom(first, bag) ? Names.building(bag) : first;
            }
        }
        return first;
    }
}
