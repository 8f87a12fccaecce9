package org.rouse.device.sensing;

/** Which sensors' readings go first, and which must wait although the backlog has room. */
public interface Precedence {
    /** All sensors take turns. */
    Precedence EQUAL = new Precedence() {
        @Override
        public boolean goesFirst(int point) {
            return false;
        }

        @Override
        public boolean admits(int point) {
            return true;
        }
    };

    boolean goesFirst(int point);

    /** Whether a sample of this point may be numbered now. */
    boolean admits(int point);

    /** Whether it is known without asking that no point is admitted now, but those that go first. */
    default boolean refusesTheRest() {
        return false;
    }

    /** Something that was sensed has been lost. */
    default void overflowed() {}
}
