package org.rouse.record;

/** Takes the lines of one raw part. It is safe to call from any thread, and keeps the order of the calls. */
public interface Recorder extends AutoCloseable {
    void write(RecordLine line);

    /** After this, the lines so far survive the death of this process. It is cheap when there are none. */
    void flush();

    @Override
    void close();
}
