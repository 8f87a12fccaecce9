package org.rouse.coordinator.catalog;

import java.util.List;
import java.util.TreeMap;
import org.rouse.coordinator.proto.CertificateStanding;
import org.rouse.coordinator.proto.Directory;
import org.rouse.coordinator.proto.Placement;
import org.rouse.coordinator.proto.StoredToken;
import org.rouse.messages.proto.Revocations;
import org.rouse.messages.proto.Warrant;

/** What a backup keeps of revocations. It keeps no token, since that would bring back those that were revoked later. */
public final class RevocationBackup {
    private RevocationBackup() {}

    public static Revocations of(Directory directory, String firstTokenHash) {
        Revocations.Builder saved = Revocations.newBuilder().addAllPeople(directory.getPeopleList());
        new TreeMap<>(directory.getCertificatesMap()).forEach((node, standing) -> saved.addCertificatesBuilder()
                .setNode(node)
                .setGeneration(standing.getGeneration())
                .setRevoked(standing.getRevoked())
                .setIssuedAfterS(standing.getIssuedAfterS()));
        if (directory.getTokensList().stream()
                .noneMatch(token -> token.getHash().equals(firstTokenHash))) {
            saved.setFirstToken(firstTokenHash);
        }
        if (saved.getCertificatesCount() > 0) {
            saved.setCredentials(Tokens.shortened(firstTokenHash));
        }
        return saved.build();
    }

    /** Whatever either has ended stays ended. Other credentials count their certificates afresh, and the backup has ended none. */
    static Directory restored(Directory directory, Revocations saved, Warrant restorer, String firstTokenHash) {
        if (saved.getCredentials() != 0 && saved.getCredentials() != Tokens.shortened(firstTokenHash)) {
            return directory;
        }
        Directory.Builder next = withoutFirstToken(directory, saved.getFirstToken(), restorer).toBuilder();
        for (Revocations.Certificate certificate : saved.getCertificatesList()) {
            CertificateStanding now = Certificates.standing(directory, certificate.getNode());
            CertificateStanding then = CertificateStanding.newBuilder()
                    .setGeneration(certificate.getGeneration())
                    .setRevoked(certificate.getRevoked())
                    .build();
            next.putCertificates(
                    certificate.getNode(),
                    (Certificates.least(then) > Certificates.least(now) ? then : now)
                            .toBuilder()
                                    .setIssuedAfterS(Math.max(now.getIssuedAfterS(), certificate.getIssuedAfterS()))
                                    .build());
        }
        Directory restored = next.build();
        for (Placement group : Directories.placements(restored)) {
            List<String> shutOut = group.getWantedList().stream()
                    .filter(node -> Certificates.least(Certificates.standing(restored, node))
                            > Certificates.standing(directory, node).getGeneration())
                    .toList();
            if (!shutOut.isEmpty() && 2 * shutOut.size() >= group.getWantedCount()) {
                throw new Directories.Objection("the backup has ended the certificates that "
                        + String.join(", ", shutOut) + " now use; start them with renewed ones, and restore again");
            }
        }
        return restored;
    }

    private static Directory withoutFirstToken(Directory directory, String hash, Warrant restorer) {
        for (StoredToken token : directory.getTokensList()) {
            if (token.getHash().equals(hash)) {
                if (Tokens.shortened(hash) == restorer.getToken()) {
                    throw new Directories.Objection(
                            "the token " + token.getName()
                                    + " was revoked before this backup, so the restore will revoke it"
                                    + " again; make another with 'rouse token create NAME --role admin', and restore with that");
                }
                return TokenChanges.without(directory, token.getName());
            }
        }
        return directory;
    }
}
