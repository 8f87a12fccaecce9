package org.rouse.wire;

/**
 * Lets a blank device notice that it is sought under the mark of a {@link DeviceLife} that it has forgotten. Each tag that was made with its
 * key gives away the same mark, and any other tag a random one.
 */
final class RecentMarks {
    private final int[] marks = new int[32];
    private int next;
    private long counter = -1;

    /** False for a further copy of the last frame, which would only agree with itself. */
    boolean isNew(Frame frame) {
        boolean isNew = frame.counter() != counter;
        counter = frame.counter();
        return isNew;
    }

    /** Whether an earlier tag had this mark too. */
    boolean repeats(int mark) {
        for (int earlier : marks) {
            if (earlier == mark) {
                return true;
            }
        }
        marks[next] = mark;
        next = (next + 1) % marks.length;
        return false;
    }
}
