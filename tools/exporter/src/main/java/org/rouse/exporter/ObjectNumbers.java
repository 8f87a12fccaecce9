package org.rouse.exporter;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.zip.CRC32;
import org.apache.commons.csv.CSVFormat;
import org.rouse.bacnet.codec.ObjectId;
import org.rouse.platform.files.DurableFiles;
import org.rouse.site.BacnetLink;
import org.rouse.site.BacnetType;
import org.rouse.site.Mistake;
import org.rouse.site.SheetText;
import org.rouse.site.SiteMistakes;
import org.rouse.site.Table;

/**
 * Gives each object a number for good, since a front end writes by number. The number is a digest of the name, or the next that is free. A file keeps
 * all that were ever given, so no new point can take an old one's. Without the file, only those whose digests collided can change.
 */
final class ObjectNumbers {
    private static final List<String> COLUMNS = List.of("type", "instance", "name");

    private final Path file;
    private final Map<Named, ObjectId> ids = new LinkedHashMap<>();
    private final Set<ObjectId> taken = new HashSet<>();

    private record Named(BacnetType type, String name) {}

    ObjectNumbers(Path file) {
        this.file = file;
        List<Mistake> mistakes = new ArrayList<>();
        if (Files.exists(file)) {
            new Table(file.toString(), COLUMNS, List.of())
                    .read(
                            file,
                            row -> {
                                BacnetType type = BacnetType.named(row.text("type"))
                                        .orElseThrow(
                                                () -> row.bad("type", "is not a type of object, such as analog-input"));
                                ObjectId id =
                                        new ObjectId(type.code, row.whole("instance", 0, BacnetLink.LAST_INSTANCE));
                                if (!taken.add(id) || ids.put(new Named(type, row.required("name")), id) != null) {
                                    throw row.bad("name", "has the number or the name of an earlier row");
                                }
                            },
                            mistakes::add);
        }
        if (!mistakes.isEmpty()) {
            throw new SiteMistakes(mistakes);
        }
    }

    /** New numbers are on disk when it returns. */
    Map<ObjectId, ServedObject> assign(List<ServedObject> objects) throws IOException {
        int before = ids.size();
        Map<ObjectId, ServedObject> numbered = new LinkedHashMap<>();
        objects.forEach(object -> numbered.put(
                ids.computeIfAbsent(new Named(object.type(), SheetText.withoutFormulas(object.name())), this::takeFree),
                object));
        if (ids.size() > before) {
            List<String> lines = new ArrayList<>(List.of(String.join(",", COLUMNS)));
            ids.forEach((named, id) -> lines.add(CSVFormat.DEFAULT.format(named.type, id.instance(), named.name)));
            DurableFiles.replace(file, (String.join("\n", lines) + "\n").getBytes(StandardCharsets.UTF_8));
        }
        return numbered;
    }

    private ObjectId takeFree(Named named) {
        CRC32 digest = new CRC32();
        digest.update(named.name.getBytes(StandardCharsets.UTF_8));
        for (long number = digest.getValue(); ; number++) {
            ObjectId id = new ObjectId(named.type.code, (int) (number % (BacnetLink.LAST_INSTANCE + 1)));
            if (taken.add(id)) {
                return id;
            }
        }
    }
}
