# A room showed its neighbour's reading

**Showed.** A bridge sent each answer to all of its connections. A room at 1,500 ppm showed its neighbour's 520 as `ok`, and was not purged.

**Cause.** The library's client matched an answer by its transaction number and function alone, and each connection counted from the same number.

**Fix.** The gateway matches answers itself: transaction, protocol, unit, function, length, and for a write the address. A frame that fails is passed over, and the request goes on waiting. All the connections of a host share one count, which does not begin at a fixed number.

**Tests.** `ModbusPortTest.anAnswerWithAnotherTransactionProtocolUnitFunctionOrLengthIsNone`.
