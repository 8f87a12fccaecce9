# Importing point lists

Nobody types ten thousand rows, so a site that cannot be imported is not tried.

- **No `initial` values.** EDE has a default present value, and taking it would write every output at the first `apply`.
- **A value object is a sensor unless the file says that it can be set.** A real export of one controller says nothing of 116 values. As actuators, any one without a priority array would have put the whole device in `fault`.
- **A Brick model without references gives wireless devices.** A real model of 4,600 points has no addresses. Invented BACnet numbers could have named real objects.
- **A point of several things goes to the one with the most points.** In that model 1,474 points have two or three owners. Taking the first by name parted each room's temperature from its air box.
- **RDF4J's Turtle parser,** without its JSON-LD, Jackson and Guava. Its jars have a folder of their own. At first it also brought older commons-io and commons-codec onto every class path, so those are excluded too. Its check of names refused the real model, which has one that ends in `%`.

Of 104 variants of two real EDE files, as spreadsheets save them, one gave another result: a name with a decomposed accent. Names are now normalised.

## Brick references that are not to a present value

A reference may name another property with `read-property`. That was ignored, so a setpoint for an output's `relinquish-default` became an actuator that would have commanded the output itself. Such a point is now left unmapped, with a note.
A controller's UDP port was dropped too, and two commands of one object failed the whole import with a line of a table that was never written.
