package org.rouse.site;

import static java.util.stream.Collectors.joining;

import java.util.List;

/** Every mistake that was found in a folder. Its message lists them, one a line. */
public final class SiteMistakes extends IllegalArgumentException {
    private static final long serialVersionUID = 1;

    private final transient List<Mistake> mistakes;

    public SiteMistakes(List<Mistake> mistakes) {
        super(mistakes.stream().map(Mistake::toString).collect(joining("\n")));
        this.mistakes = List.copyOf(mistakes);
    }

    public List<Mistake> mistakes() {
        return mistakes;
    }
}
