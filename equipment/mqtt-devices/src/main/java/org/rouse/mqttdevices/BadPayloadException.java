package org.rouse.mqttdevices;

/** A message that cannot be taken as a report. */
final class BadPayloadException extends Exception {
    private static final long serialVersionUID = 1;

    BadPayloadException(String why) {
        super(why, null, false, false);
    }
}
