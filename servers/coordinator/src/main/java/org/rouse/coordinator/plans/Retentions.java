package org.rouse.coordinator.plans;

import org.rouse.messages.proto.BuildingPlan;
import org.rouse.messages.proto.RetentionSpec;
import org.rouse.site.Retention;

/** A site's retention in its buildings' plans. The usual one is left out, so that such a plan suits the earlier release too. */
public final class Retentions {
    private Retentions() {}

    public static Retention of(BuildingPlan plan) {
        RetentionSpec spec = plan.getRetention();
        return plan.hasRetention()
                ? new Retention(spec.getAuditDays(), spec.getTrendDays(), spec.getHistoryDays(), spec.getHistoryMib())
                : Retention.USUAL;
    }

    static BuildingPlan.Builder stated(BuildingPlan.Builder plan, Retention retention) {
        if (!retention.equals(Retention.USUAL)) {
            plan.getRetentionBuilder()
                    .setAuditDays(retention.auditDays())
                    .setTrendDays(retention.trendDays())
                    .setHistoryDays(retention.historyDays())
                    .setHistoryMib(retention.historyMib());
        }
        return plan;
    }
}
