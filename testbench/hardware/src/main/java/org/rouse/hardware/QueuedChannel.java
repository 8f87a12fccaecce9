package org.rouse.hardware;

/** A data channel on which all radios stand in one queue, so that nothing collides. */
final class QueuedChannel implements DataChannel {
    private final Agenda agenda;
    private final SerialChannel queue = new SerialChannel();

    QueuedChannel(Agenda agenda) {
        this.agenda = agenda;
    }

    @Override
    public Transmitter gateway() {
        return this::transmit;
    }

    @Override
    public Transmitter onPath(long hardwareId, int place) {
        return this::transmit;
    }

    @Override
    public long busyUs() {
        return queue.busyUs();
    }

    private void transmit(long airtimeUs, long patienceUs, Hop hop) {
        long waitUs = queue.book(agenda.nowUs(), airtimeUs, patienceUs);
        if (waitUs == SerialChannel.TOO_LONG) {
            agenda.after(patienceUs, hop::dropped);
        } else {
            agenda.after(waitUs + airtimeUs, () -> hop.over(waitUs, false));
        }
    }
}
