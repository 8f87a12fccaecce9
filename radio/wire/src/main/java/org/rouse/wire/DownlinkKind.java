package org.rouse.wire;

/** The head byte of a downlink item: a bit for "another device", four for the kind, and three flags. */
final class DownlinkKind {
    static final int NEW_DEVICE = 0x80;
    static final int KIND_MASK = 0x78;

    static final int PREPARE = 0x00;
    static final int COMMIT = 0x08;
    static final int RELEASE = 0x10;
    static final int FLOOR = 0x18;
    static final int LOGGED = 0x20;
    static final int LINGER = 0x38;
    static final int ATTEND = 0x40;
    static final int PING = 0x48;
    static final int PATH = 0x50;
    static final int GROUPS = 0x58;
    static final int CHALLENGE = 0x60;
    static final int WELCOME = 0x68;
    static final int REJOIN = 0x70;
    static final int FRAGMENT = 0x78;

    static final int PATH_CLOCK = 1;
    static final int PATH_ANSWERS_CALLS = 2;
    static final int PREPARE_FLOOR = 1;
    static final int PREPARE_ASK = 2;
    static final int PREPARE_HINTS = 4;
    static final int COMMIT_LAZY = 1;
    static final int COMMIT_VALUE = 2;
    static final int RELEASE_CONFIRMED = 1;
    static final int CHALLENGE_WAIT = 1;
    static final int ATTEND_SAFETY = 0x01;

    static final int HINT_SAFETY = 0x80;
    static final int HINT_COPIES_SHIFT = 4;

    private DownlinkKind() {}
}
