package org.rouse.wire;

/** The head byte of a downlink item: {@code 0AKKKKKK}, or {@code 1CVLNNNN} for a short outcome. */
final class DownlinkKind {
    static final int SHORT = 0x80;
    static final int SHORT_COMMITS = 0x40;
    static final int SHORT_VALUE = 0x20;
    static final int SHORT_LOGGED = 0x10;

    static final int NEW_DEVICE = 0x40;
    static final int CODE_MASK = 0x3f;

    /** These three have sixteen codes each. */
    static final int FAMILY_MASK = 0x30;

    static final int PREPARE = 0x00;
    static final int TURN = 0x10;
    static final int COMMIT = 0x20;

    static final int PREPARE_FLOOR = 1;
    static final int PREPARE_ASK = 2;
    static final int PREPARE_HINTS = 4;
    static final int PREPARE_SAME_OPS = 8;
    static final int COMMIT_ACK_MASK = 3;
    static final int COMMIT_VALUE = 4;
    static final int COMMIT_AGE = 8;

    /** No commit has these codes. */
    static final int SPACING = COMMIT | COMMIT_ACK_MASK;

    static final int HEED = SPACING | COMMIT_VALUE;
    static final int COPIES = SPACING | COMMIT_AGE;
    static final int TIME_LEFT = SPACING | COMMIT_VALUE | COMMIT_AGE;

    static final int RELEASE = 0x30;
    static final int FLOOR = 0x31;
    static final int LOGGED = 0x32;
    static final int REST = 0x33;
    static final int ATTEND = 0x34;
    static final int ATTEND_FOR_SAFETY = 0x35;
    static final int PING = 0x36;
    static final int BRIEFING = 0x37;
    static final int GROUPS = 0x38;
    static final int CHALLENGE = 0x39;
    static final int WELCOME = 0x3a;
    static final int REJOIN = 0x3b;
    static final int FRAGMENT = 0x3c;
    static final int RELEASE_CONFIRMED = 0x3d;
    static final int NOTED = 0x3e;
    static final int NAP = 0x3f;

    private DownlinkKind() {}
}
