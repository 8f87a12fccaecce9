package org.rouse.bacnet.server;

import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.rouse.bacnet.codec.BacnetError;
import org.rouse.bacnet.codec.ObjectId;
import org.rouse.bacnet.codec.Tag;
import org.rouse.bacnet.codec.WriteProperty;
import org.rouse.bacnet.link.BacnetAddress;

/** The objects of one BACnet device. */
public interface ObjectTable {
    /** The numbers of the object's properties, or none if there is no such object. */
    Collection<Integer> properties(ObjectId object);

    /** The whole of one of those properties. */
    List<Tag> read(ObjectId object, int property);

    /** Carries out a write to one of them, and then gives its error, if any. It need not answer at all. */
    void write(BacnetAddress from, int invoke, WriteProperty write, Consumer<Optional<BacnetError>> then);
}
