package io.kestrel.log;

/** Chooses among rival designs by name, for one comparison. Those that are not the default are fit only for calm runs. */
public final class Trial {
    private static final String CHOSEN = "," + System.getenv("KESTREL_TRIAL") + ",";

    private Trial() {}

    public static boolean of(String design) {
        return CHOSEN.contains("," + design + ",");
    }
}
