package org.rouse.coordinator.plans;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;
import org.rouse.coordinator.proto.SiteSource;
import org.rouse.coordinator.proto.StoredPlan;
import org.rouse.messages.proto.BuildingPlan;
import org.rouse.site.SiteFiles;

/** Sites, plans and history as they are stored and sent. They repeat themselves, and deflate to about a tenth. */
public final class Compression {
    private Compression() {}

    public static ByteString pack(SiteFiles files) {
        SiteSource.Builder source = SiteSource.newBuilder();
        files.files()
                .forEach((name, text) -> source.addFilesBuilder().setName(name).setText(text));
        return deflate(source.build());
    }

    public static StoredPlan pack(BuildingPlan plan) {
        return StoredPlan.newBuilder()
                .setBuilding(plan.getBuilding())
                .setVersion(plan.getVersion())
                .setPlan(deflate(plan))
                .build();
    }

    public static SiteFiles files(ByteString source) {
        SortedMap<String, String> files = new TreeMap<>();
        try {
            SiteSource.parseFrom(inflate(source))
                    .getFilesList()
                    .forEach(file -> files.put(file.getName(), file.getText()));
        } catch (IOException e) {
            throw new UncheckedIOException("a site's stored files cannot be read", e);
        }
        return new SiteFiles(files);
    }

    public static BuildingPlan plan(StoredPlan stored) {
        try {
            return BuildingPlan.parseFrom(inflate(stored.getPlan()));
        } catch (IOException e) {
            throw new UncheckedIOException("the stored plan of " + stored.getBuilding() + " cannot be read", e);
        }
    }

    public static byte[] inflate(ByteString deflated) throws IOException {
        try (InputStream in = new InflaterInputStream(deflated.newInput())) {
            return in.readAllBytes();
        }
    }

    public static ByteString deflate(MessageLite message) {
        return deflate(message.toByteArray());
    }

    public static ByteString deflate(byte[] plain) {
        ByteString.Output bytes = ByteString.newOutput();
        Deflater deflater = new Deflater(Deflater.BEST_SPEED);
        try (OutputStream out = new DeflaterOutputStream(bytes, deflater, 1 << 14)) {
            out.write(plain);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } finally {
            deflater.end();
        }
        return bytes.toByteString();
    }
}
