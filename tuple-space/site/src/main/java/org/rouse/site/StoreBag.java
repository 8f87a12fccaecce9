package org.rouse.site;

import java.util.List;
import org.rouse.tuples.Tuple;

/** A bag in the coordinator. {@code holds} is put once, when the bag is made. */
public record StoreBag(String name, List<Tuple> holds) {
    public StoreBag {
        holds = List.copyOf(holds);
    }
}
