package org.rouse.translator;

import java.util.List;
import org.teavm.extension.spi.substitution.SimpleSubstitutionPolicy;
import org.teavm.extension.spi.substitution.SubstitutionSink;

/** The classes that the image has in place of those that TeaVM lacks, or that do not suit a chip. */
public final class StandIns extends SimpleSubstitutionPolicy {
    private static final List<String> ORIGINALS = List.of(
            "javax.crypto.SecretKey",
            "javax.crypto.spec.SecretKeySpec",
            "org.bouncycastle.crypto.CryptoServicesRegistrar",
            "org.rouse.tuples.CommonValues",
            "org.teavm.runtime.Allocator");

    @Override
    public void contribute(SubstitutionSink sink) {
        for (String original : ORIGINALS) {
            sink.selectClasses(named(original))
                    .replacePackage(original.substring(0, original.lastIndexOf('.')), "org.rouse.translator.standins")
                    .simpleNamePrefix("Chip");
        }
    }
}
