package org.rouse.sequences;

import java.nio.file.Path;
import java.util.List;
import org.rouse.site.Site;
import org.rouse.site.SiteFiles;
import org.rouse.site.SiteLoader;

/** Runs the tests in a site's folder, each on fresh shards. */
public final class SiteTests {
    private SiteTests() {}

    /** Runs those whose name or file contains {@code only}. Throws {@link org.rouse.site.SiteMistakes} before any runs. */
    public static List<TestOutcome> run(Path folder, String only) {
        Site site = SiteLoader.load(SiteFiles.read(folder));
        List<TestScript> scripts = ScriptReader.read(folder, site);
        SitePlans plans = new SitePlans(site);
        return scripts.stream()
                .filter(script -> script.name().contains(only) || script.file().contains(only))
                .map(script -> new ScriptRun(script, plans, site.timeZone()).play())
                .toList();
    }
}
