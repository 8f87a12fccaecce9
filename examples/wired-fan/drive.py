#!/usr/bin/python3
"""A pretend fan drive on Modbus TCP, made of Debian's python3-pymodbus. It prints each write that it takes."""

import argparse
import os
import struct

from pymodbus.datastore import ModbusSequentialDataBlock, ModbusServerContext, ModbusSlaveContext
from pymodbus.server import StartTcpServer

READY = 1
AMPS = struct.unpack(">HH", struct.pack(">f", 3.7))

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--port", type=int, default=7700)
parser.add_argument("--fault", choices=["refuses-writes", "lacks-inputs", "dies-at-a-write"])
parser.add_argument("--restarts", type=int, default=0, help="what its count of restarts shows, in input 3")
options = parser.parse_args()


class Commands(ModbusSequentialDataBlock):
    def __init__(self, table):
        super().__init__(0, [0] * 8)
        self.table = table

    def setValues(self, address, values):
        if options.fault == "refuses-writes":
            raise ValueError("the drive has tripped")
        if options.fault == "dies-at-a-write":
            os._exit(1)
        print(self.table, address, *map(int, values), flush=True)
        super().setValues(address, values)


inputs = ModbusSequentialDataBlock(0, [READY] if options.fault == "lacks-inputs" else [READY, *AMPS, options.restarts])
drive = ModbusSlaveContext(co=Commands("coil"), hr=Commands("holding"), ir=inputs, zero_mode=True)
StartTcpServer(context=ModbusServerContext({1: drive}, single=False), address=("127.0.0.1", options.port),
               allow_reuse_address=True)
