package org.rouse.cli.terminal;

/** The exit codes, and a way to end a command with one of them and a message. */
public final class Exit extends RuntimeException {
    public static final int FINE = 0;
    /** A promise or a transaction failed, or the cluster gave no answer. */
    public static final int FAILED = 1;

    public static final int BAD_INPUT = 2;

    private static final long serialVersionUID = 1;

    private final int code;

    private Exit(int code, String message) {
        super(message);
        this.code = code;
    }

    public static Exit failed(String message) {
        return new Exit(FAILED, message);
    }

    public static Exit badInput(String message) {
        return new Exit(BAD_INPUT, message);
    }

    public int code() {
        return code;
    }
}
