package org.rouse.tuples;

import java.util.List;
import java.util.StringJoiner;

/** Fits the tuples of its length whose fields meet its conditions. */
public record Pattern(List<Condition> conditions) {
    public Pattern {
        conditions = List.copyOf(conditions);
    }

    public boolean fits(Tuple tuple) {
        if (tuple.size() != conditions.size()) {
            return false;
        }
        for (int position = 0; position < conditions.size(); position++) {
            if (!conditions.get(position).accepts(tuple.get(position))) {
                return false;
            }
        }
        return true;
    }

    @Override
    public String toString() {
        StringJoiner text = new StringJoiner(", ", "(", ")");
        conditions.forEach(condition -> text.add(condition.toString()));
        return text.toString();
    }
}
