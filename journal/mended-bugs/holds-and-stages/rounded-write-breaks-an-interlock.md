# 0.4 passed an interlock, and was written as 0

An independent test with Modbus equipment found it. The heater stayed on with the fan stopped, and no alarm opened.

The interlock judged the command, and the gateway rounded it afterwards. The guard, the alarm and `why` now take each command through `WrittenValues`, which knows scales, offsets, ranges, floats and BACnet's states.

Rounding in the commit was passed over, since a rule would not read back what it put. Refusing what a register cannot hold would stop every computed command.
The fix changes no format. It does not cover what equipment rounds by itself, which the guard learns only from the reading.

Five of the six cases of `RoundedCommandTest` failed before. `WrittenValueTest` compares the model with the Modbus encoder on 16,000 random commands.
