package org.rouse.network;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.attribute.PosixFilePermissions.asFileAttribute;
import static java.nio.file.attribute.PosixFilePermissions.fromString;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermission;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import java.util.Objects;
import java.util.Set;

/** Files that only their owner may read, from the moment they exist. No error quotes what is in one. */
final class SecretFiles {
    private static final Set<PosixFilePermission> STRANGERS = fromString("---rwxrwx");

    private SecretFiles() {}

    static Path folder(Path folder) throws IOException {
        if (!Files.isDirectory(folder)) {
            Path parent = folder(parent(folder));
            Files.createDirectories(folder, asFileAttribute(fromString("rwx------")));
            sync(parent);
        }
        return folder;
    }

    /** After a power cut the file is as it was or as it should be, and so are those that were written before it. */
    static void write(Path file, String text) throws IOException {
        Path draft = file.resolveSibling(file.getFileName() + ".new");
        Files.deleteIfExists(draft);
        sync(Files.writeString(Files.createFile(draft, asFileAttribute(fromString("rw-------"))), text + "\n"));
        sync(parent(Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE)));
    }

    static String read(Path file) throws IOException {
        if (Files.getPosixFilePermissions(file).stream().anyMatch(STRANGERS::contains)) {
            throw new IOException(file + " is open to other users; mend that with chmod 600");
        }
        return Files.readString(file, UTF_8).strip();
    }

    static void writeKey(Path file, PrivateKey key) throws IOException {
        write(file, pem("PRIVATE KEY", key.getEncoded()));
    }

    static PrivateKey readKey(Path file) throws IOException {
        try {
            byte[] encoded = Base64.getMimeDecoder().decode(read(file).replaceAll("-----[A-Z ]+-----", ""));
            return KeyFactory.getInstance("EC").generatePrivate(new PKCS8EncodedKeySpec(encoded));
        } catch (GeneralSecurityException | IllegalArgumentException unreadable) {
            throw damaged(file, unreadable);
        }
    }

    static void writeCertificate(Path file, X509Certificate certificate) throws IOException {
        try {
            write(file, pem("CERTIFICATE", certificate.getEncoded()));
        } catch (GeneralSecurityException unwritable) {
            throw new IllegalStateException(unwritable);
        }
    }

    static X509Certificate readCertificate(Path file) throws IOException {
        try {
            return (X509Certificate) CertificateFactory.getInstance("X.509")
                    .generateCertificate(new ByteArrayInputStream(Files.readAllBytes(file)));
        } catch (GeneralSecurityException unreadable) {
            throw damaged(file, unreadable);
        }
    }

    static IOException damaged(Path file, Exception cause) {
        return new IOException(file + " is damaged; copy it again from where 'rouse init' made it", cause);
    }

    private static Path parent(Path path) {
        return Objects.requireNonNull(path.toAbsolutePath().getParent());
    }

    private static void sync(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path)) {
            channel.force(true);
        }
    }

    private static String pem(String label, byte[] encoded) {
        String body = Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(encoded);
        return "-----BEGIN " + label + "-----\n" + body + "\n-----END " + label + "-----";
    }
}
