"""Reads the file of `rouse backup`, which docs/guide/backups.md describes: messages of mending.proto, in gzip."""

import gzip

FORMAT_BYTES = 4


def saved_items(file):
    """[bag, name, value] for each tuple of each store bag and device."""
    bags = []
    for piece in _pieces(file):
        bags += [(bag[1][0], bag.get(2, ())) for bag in _find(piece, 1, 3)]  # page, bags
        bags += [(_fields(device[1][0])[1][0], device.get(3, ())) for device in _find(piece, 2, 5, 3)]  # rest, buildings, devices
    return [
        [name.decode(), *map(_value, fields[1])] for name, entries in bags for entry in entries for fields in _find(entry, 2)
    ]


def waiting_items(file):
    """Those of them that it saves as still waiting after `then`."""
    parts = [part for piece in _pieces(file) for part in _find(piece, 2, 5, 400, 1)]  # rest, buildings, unfinished stages, parts
    return [[part[2][0].decode(), *map(_value, fields[1])] for part in parts for op in part.get(3, ()) for fields in _find(op, 3, 2)]


def _pieces(file):
    data, at = gzip.decompress(file), FORMAT_BYTES
    while at < len(data):
        size, at = _varint(data, at)
        yield data[at : at + size]
        at += size


def _find(data, *path):
    """The fields of each message that these field numbers lead to."""
    fields = _fields(data)
    return [found for inner in fields.get(path[0], ()) for found in _find(inner, *path[1:])] if path else [fields]


def _value(data):
    ((kind, (value,)),) = _fields(data).items()
    return (value >> 1) ^ -(value & 1) if kind == 2 else value.decode()


def _fields(data):
    """The values of one message of protocol buffers, by field number."""
    fields, at = {}, 0
    while at < len(data):
        tag, at = _varint(data, at)
        if tag & 7 == 0:
            value, at = _varint(data, at)
        else:
            size, at = _varint(data, at) if tag & 7 == 2 else ({1: 8, 5: 4}[tag & 7], at)
            value, at = data[at : at + size], at + size
        fields.setdefault(tag >> 3, []).append(value)
    return fields


def _varint(data, at):
    value = shift = 0
    while data[at] & 128:
        value, shift, at = value | (data[at] & 127) << shift, shift + 7, at + 1
    return value | data[at] << shift, at + 1
