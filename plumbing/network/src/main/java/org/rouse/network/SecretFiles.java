package org.rouse.network;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.attribute.PosixFilePermissions.asFileAttribute;
import static java.nio.file.attribute.PosixFilePermissions.fromString;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import java.util.Set;
import org.rouse.platform.files.DurableFiles;

/** Files that only their owner may read, from the moment they exist. No error quotes what is in one. */
final class SecretFiles {
    private static final Set<PosixFilePermission> STRANGERS = fromString("---rwxrwx");

    private SecretFiles() {}

    static Path folder(Path folder) throws IOException {
        return DurableFiles.createFolders(folder, asFileAttribute(fromString("rwx------")));
    }

    /** After a power cut the file is as it was or as it should be, and so are those that were written before it. */
    static void write(Path file, String text) throws IOException {
        DurableFiles.replace(file, (text + "\n").getBytes(UTF_8), asFileAttribute(fromString("rw-------")));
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

    private static String pem(String label, byte[] encoded) {
        String body = Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(encoded);
        return "-----BEGIN " + label + "-----\n" + body + "\n-----END " + label + "-----";
    }
}
