package org.rouse.shard.participant;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.rouse.messages.Protos;
import org.rouse.shard.proto.Binding;
import org.rouse.tuples.Value;

/** Variables' values, to and from their form in messages. */
public final class Bindings {
    private Bindings() {}

    public static Map<String, Value> read(List<Binding> bindings) {
        Map<String, Value> values = new LinkedHashMap<>();
        bindings.forEach(binding -> values.put(binding.getVariable(), Protos.value(binding.getValue())));
        return values;
    }

    public static List<Binding> write(Map<String, Value> values) {
        if (values.isEmpty()) {
            return List.of();
        }
        List<Binding> bindings = new ArrayList<>(values.size());
        values.forEach((variable, value) -> bindings.add(Binding.newBuilder()
                .setVariable(variable)
                .setValue(Protos.data(value))
                .build()));
        return Collections.unmodifiableList(bindings);
    }
}
