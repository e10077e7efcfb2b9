package io.kestrel.checks;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Keeps the Markdown files from pointing at files, headings or tests that have been moved, renamed or deleted. */
class DocumentsTest {
    private static final Path ROOT = findRoot();

    private static final Pattern FENCED_CODE = Pattern.compile("(?ms)^```.*?^```");
    private static final Pattern HEADING = Pattern.compile("(?m)^#+ (.+)$");
    private static final Pattern RELATIVE_LINK = Pattern.compile("]\\((?!\\w+:)([^)\\s]+)\\)");
    private static final Pattern PAGE_PATH =
            Pattern.compile("\\b((?:docs|examples|journal|verification)/[\\w/-]+\\.md(?:#[\\w-]+)?)");
    private static final Pattern CODE_SPAN = Pattern.compile("`([^`]+)`");
    private static final Pattern WORD = Pattern.compile("(\\w+)");
    private static final Pattern VOID_METHOD = Pattern.compile("\\bvoid (\\w+)\\(");

    /**
     * A test class, with or without a method, or a method alone. A method alone has four words or more, or ends in
     * dots, which stand for the rest of its name.
     */
    private static final Pattern TEST_NAME = Pattern.compile(
            "[A-Z]\\w*(Test|[a-z0-9]IT)([.#]\\w+(\\.{3})?)?|[a-z]+([A-Z][a-z0-9]*){3,}|[a-z]+[A-Z]\\w*\\.{3}");

    @Test
    void everyRelativeLinkAndAnchorResolves() {
        List<Mention> links = find(RELATIVE_LINK, pages());

        assertThat(links).isNotEmpty();
        assertThat(links.stream().filter(link -> !resolves(link))).isEmpty();
    }

    @Test
    void everyAlertNamesAProcedureThatExists() {
        Path rules = ROOT.resolve("ops/alerts.yml");

        assertThat(matches(Pattern.compile("runbook: \"(.+)\""), rules))
                .hasSameSizeAs(
                        matches(Pattern.compile("- alert: (\\w+)"), rules).toList())
                .allMatch(link -> resolves(new Mention(ROOT.resolve("README.md"), link)));
    }

    /** Help, log messages, comments and scripts name pages by their path from the root. */
    @Test
    void everyPageThatCodeOrAScriptNamesExists() {
        List<Mention> named = find(PAGE_PATH, filesUnder(ROOT).stream().filter(DocumentsTest::isCodeOrScript));

        assertThat(named).isNotEmpty();
        assertThat(named.stream().filter(page -> !resolves(new Mention(ROOT.resolve("README.md"), page.text()))))
                .isEmpty();
    }

    /** The journal is history, so it may name tests that are gone. */
    @Test
    void everyTestThatIsNamedOutsideTheJournalExists() {
        List<String> tests = testMethods();
        Set<String> otherNames = lowerCaseNamesOfProductAndModel();
        List<Mention> named =
                find(CODE_SPAN, pages().filter(page -> !page.startsWith(ROOT.resolve("journal")))).stream()
                        .filter(code -> TEST_NAME.matcher(code.text()).matches() && !otherNames.contains(code.text()))
                        .toList();

        assertThat(named).isNotEmpty();
        assertThat(named.stream().filter(name -> !isAmong(tests, name.text()))).isEmpty();
    }

    @Test
    void everyPageOfTheManualAndTheJournalIsInItsIndex() {
        assertThat(Stream.of(
                                unlisted("docs", "README.md"),
                                unlisted("docs/internals", "docs/internals/README.md"),
                                unlisted("journal", "journal/README.md"),
                                unlisted("journal/bugs", "journal/bugs/README.md"))
                        .flatMap(List::stream))
                .isEmpty();
    }

    /** The build compiles the examples, and {@code ReleaseIT} runs them. */
    @Test
    void everyListingInTheProgrammersGuideIsPartOfAnExample() throws IOException {
        StringBuilder examples = new StringBuilder();
        for (Path file : filesUnder(ROOT.resolve("examples/src"))) {
            examples.append(Files.readString(file).replaceAll("\\s", ""));
        }

        assertThat(Pattern.compile("(?s)```java(.*?)```")
                        .matcher(Files.readString(ROOT.resolve("docs/programming.md")))
                        .results()
                        .map(listing -> listing.group(1)))
                .isNotEmpty()
                .allMatch(listing -> examples.indexOf(listing.replaceAll("\\s", "")) >= 0);
    }

    private record Mention(Path page, String text) {
        @Override
        public String toString() {
            return ROOT.relativize(page) + ": " + text;
        }
    }

    private static List<Mention> find(Pattern pattern, Stream<Path> pages) {
        return pages.flatMap(page -> matches(pattern, page).map(text -> new Mention(page, text)))
                .toList();
    }

    private static boolean resolves(Mention link) {
        String[] parts = link.text().split("#", 2);
        Path target = parts[0].isEmpty() ? link.page() : link.page().resolveSibling(parts[0]);
        return parts.length == 1
                ? Files.exists(target)
                : Files.isRegularFile(target) && anchors(target).contains(parts[1]);
    }

    /** As GitHub makes them: lower case, no punctuation, hyphens for spaces, and a number after a repeated one. */
    private static Set<String> anchors(Path page) {
        Set<String> anchors = new HashSet<>();
        for (String heading : matches(HEADING, page).toList()) {
            String slug = heading.toLowerCase(Locale.ROOT)
                    .replaceAll("(?U)[^\\w -]", "")
                    .replace(' ', '-');
            String anchor = slug;
            for (int repeat = 1; !anchors.add(anchor); repeat++) {
                anchor = slug + "-" + repeat;
            }
        }
        return anchors;
    }

    /** Each is {@code .Class.method.}, so that a whole name can be searched for with the dots around it. */
    private static List<String> testMethods() {
        return filesUnder(ROOT).stream()
                .filter(file -> ROOT.relativize(file).toString().matches(".*/src/test/.*\\.java"))
                .flatMap(file -> matches(VOID_METHOD, file)
                        .map(method -> "." + file.getFileName().toString().replace(".java", "." + method + ".")))
                .toList();
    }

    private static Set<String> lowerCaseNamesOfProductAndModel() {
        return filesUnder(ROOT).stream()
                .filter(file -> ROOT.relativize(file).toString().matches(".*/src/main/.*\\.(java|xml)|.*\\.pml"))
                .flatMap(file -> matches(WORD, file))
                .filter(word -> Character.isLowerCase(word.charAt(0)))
                .collect(Collectors.toSet());
    }

    private static boolean isAmong(List<String> tests, String name) {
        String wanted = "." + (name.endsWith("...") ? name.replace("...", "") : name + ".").replace('#', '.');
        return tests.stream().anyMatch(test -> test.contains(wanted));
    }

    private static List<Path> unlisted(String folder, String indexName) {
        Path index = ROOT.resolve(indexName);
        List<Path> listed =
                matches(RELATIVE_LINK, index).map(index::resolveSibling).toList();
        return pages().filter(page -> page.getParent().equals(ROOT.resolve(folder)))
                .filter(page -> !page.equals(index) && !listed.contains(page))
                .toList();
    }

    /** The first group of each match, outside fenced code. */
    private static Stream<String> matches(Pattern pattern, Path file) {
        try {
            String text = FENCED_CODE.matcher(Files.readString(file)).replaceAll("");
            return pattern.matcher(text).results().map(match -> match.group(1));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Scripts have no extension. Nor have the fuzzers' inputs, which are not text. */
    private static boolean isCodeOrScript(Path file) {
        String name = file.getFileName().toString();
        return name.contains(".") ? name.matches(".*\\.(java|py|yml|xml|cfg|service|pml)") : Files.isExecutable(file);
    }

    private static Stream<Path> pages() {
        return filesUnder(ROOT).stream().filter(file -> file.toString().endsWith(".md"));
    }

    /** Does not enter hidden folders or the build's output, which other tests change meanwhile. */
    private static List<Path> filesUnder(Path folder) {
        List<Path> files = new ArrayList<>();
        for (String name : folder.toFile().list((_, child) -> !child.startsWith(".") && !child.equals("target"))) {
            Path path = folder.resolve(name);
            files.addAll(Files.isDirectory(path) ? filesUnder(path) : List.of(path));
        }
        return files;
    }

    private static Path findRoot() {
        Path folder = Path.of("").toAbsolutePath();
        while (!Files.exists(folder.resolve("CHANGELOG.md"))) {
            folder = folder.getParent();
        }
        return folder;
    }
}
