package org.rouse.coordinator.catalog;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.rouse.coordinator.catalog.Directories.Objection;
import org.rouse.coordinator.proto.Directory;
import org.rouse.coordinator.proto.StoredToken;
import org.rouse.messages.proto.Person;
import org.rouse.rules.Owners;

/**
 * Whose each name is. A person is an identity at a provider, and keeps the name of their first sign-in, since their holds and their
 * records in the audit outlast their sessions.
 */
public final class People {

    /** Beyond this, whoever has not signed in for longest is forgotten. */
    private static final int MOST = 5_000;

    private static final int NAME_CHARS = 64;
    private static final int DIGEST_CHARS = 8;

    private final Directory directory;

    public People(Directory directory) {
        this.directory = directory;
    }

    /** The name that the person has. A newcomer gets the provider's label, with a digest if that is somebody else's. */
    public String nameOf(String identity, String label) {
        Set<String> taken = new HashSet<>();
        for (Person person : directory.getPeopleList()) {
            if (person.getIdentity().equals(identity)) {
                return person.getName();
            }
            taken.add(person.getName());
        }
        String name = label;
        for (int digits = DIGEST_CHARS; taken.contains(name) && digits <= identity.length(); digits++) {
            int[] start = label.codePoints().limit(NAME_CHARS - digits - 1L).toArray();
            name = new String(start, 0, start.length) + "-" + identity.substring(0, digits);
        }
        return name;
    }

    /** The person or unexpired token that an owner of holds is named after. A person also has the owners below their own. */
    public Optional<String> behind(String owner, long wallMs) {
        if (!owner.startsWith(Owners.CLIENT + ":")) {
            return Optional.empty();
        }
        String meant = owner.substring(Owners.CLIENT.length() + 1).replace(':', '@');
        Stream<String> tokens = directory.getTokensList().stream()
                .filter(token -> token.getExpiresMs() == 0 || wallMs < token.getExpiresMs())
                .filter(token -> token.getPerson() || token.getName().equals(meant))
                .map(StoredToken::getName);
        return Stream.concat(tokens, directory.getPeopleList().stream().map(Person::getName))
                .filter(name -> meant.equals(name) || (meant.startsWith(name) && meant.charAt(name.length()) == '@'))
                .max(Comparator.comparingInt(String::length));
    }

    /** Notes a new session's person. The node that chose the name may have been behind, so this checks it. */
    static Directory with(Directory directory, StoredToken token) {
        Person own = Person.newBuilder()
                .setName(token.getName())
                .setIdentity(token.getIdentity())
                .build();
        List<Person> people = new ArrayList<>(directory.getPeopleList());
        people.remove(own);
        if (people.stream()
                .anyMatch(other -> other.getName().equals(own.getName())
                        || other.getIdentity().equals(own.getIdentity()))) {
            throw new Objection(
                    token.getPerson()
                            ? "another sign-in has crossed this one; sign in again"
                            : "the person " + token.getName() + " has that name; choose another");
        }
        if (!own.getIdentity().isEmpty()) {
            people.add(own);
        }
        return withOnly(directory, people);
    }

    /** Adds a backup's people, but for any whose name or identity the directory has. */
    static Directory restored(Directory directory, List<Person> saved) {

        Set<String> known = new HashSet<>();
        directory.getPeopleList().forEach(person -> known.addAll(List.of(person.getName(), person.getIdentity())));
        Stream<Person> others = saved.stream()
                .filter(person -> !known.contains(person.getName()) && !known.contains(person.getIdentity()));
        return withOnly(
                directory,
                Stream.concat(others, directory.getPeopleList().stream()).toList());
    }

    private static Directory withOnly(Directory directory, List<Person> people) {
        return directory.toBuilder()
                .clearPeople()
                .addAllPeople(people.subList(Math.max(0, people.size() - MOST), people.size()))
                .build();
    }
}
