package org.rouse.network;

import java.security.cert.X509Certificate;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import javax.naming.InvalidNameException;
import javax.naming.ldap.LdapName;
import javax.naming.ldap.Rdn;
import javax.security.auth.x500.X500Principal;
import org.rouse.platform.Transport;

/**
 * Who a certificate says a node is. Only a coordinator can have a name that starts as coordinators' names do, so
 * protocol code may trust a sender's name alone.
 */
public record Identity(Kind kind, String name) {
    private static final String COORDINATOR_PREFIX = "coordinator-";
    private static final Pattern COORDINATOR_NAME = Pattern.compile(COORDINATOR_PREFIX + "[1-9][0-9]{0,5}");

    public Identity {
        if (kind == Kind.COORDINATOR && !COORDINATOR_NAME.matcher(name).matches()) {
            throw new IllegalArgumentException("a coordinator is named like coordinator-1, not '" + name + "'");
        }
        if (kind == Kind.GATEWAY && (name.isEmpty() || isCoordinator(name))) {
            throw new IllegalArgumentException("a gateway cannot be named '" + name + "'; rename it in gateways.csv");
        }
    }

    public static Identity coordinator(int number) {
        return new Identity(Kind.COORDINATOR, COORDINATOR_PREFIX + number);
    }

    public static boolean isCoordinator(String name) {
        return Transport.isCoordinator(name);
    }

    static Identity of(X509Certificate certificate) {
        String subject = certificate.getSubjectX500Principal().getName();
        Map<String, String> fields = new HashMap<>();
        try {
            for (Rdn field : new LdapName(subject).getRdns()) {
                fields.put(field.getType(), field.getValue().toString());
            }
        } catch (InvalidNameException unreadable) {
            throw new IllegalArgumentException("cannot read the certificate's subject " + subject, unreadable);
        }
        for (Kind kind : Kind.values()) {
            if (kind.word().equals(fields.get("OU"))) {
                return new Identity(kind, fields.getOrDefault("UID", ""));
            }
        }
        throw new IllegalArgumentException("the certificate of " + subject + " is not a node's");
    }

    /** The name is a UID because a common name may have only 64 characters. */
    X500Principal subject() {
        try {
            return new X500Principal(
                    new LdapName(List.of(new Rdn("OU", kind.word()), new Rdn("UID", name))).toString());
        } catch (InvalidNameException unwritable) {
            throw new IllegalArgumentException("'" + name + "' cannot be a certificate's subject", unwritable);
        }
    }

    /** A node's role, and the largest message that one in that role may send. */
    public enum Kind {
        COORDINATOR(64 << 20),
        GATEWAY(1 << 20);

        final int largestMessageBytes;

        Kind(int largestMessageBytes) {
            this.largestMessageBytes = largestMessageBytes;
        }

        String word() {
            return name().toLowerCase(Locale.ROOT);
        }
    }
}
