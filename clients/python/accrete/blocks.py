"""Row blocks, the form in which rows travel (docs/reference/api.md), and their digest.

A column is a numpy array of one of `DTYPES`. A symbol is a str, in which bytes that are not UTF-8
are kept as surrogates, so that they make the way back unchanged.
"""

import struct

import numpy as np

DTYPES = {"number": "<i8", "unsigned": "<u8", "float": "<f8", "symbol": "O"}
MOST_VALUES = 1 << 23

_TYPES = list(DTYPES)
_SEED = 0x243F6A8885A308D3
_MASK = (1 << 64) - 1


def encode(types, columns):
    pieces = [struct.pack("<ii", len(columns[0]), len(columns)), bytes(map(_TYPES.index, types))]
    for kind, column in zip(types, columns):
        if kind == "symbol":
            pieces += (struct.pack("<i", len(each)) + each for each in map(_bytes, column))
        else:
            pieces += (struct.pack("<Bq", 8, 0), column.tobytes())
    return b"".join(pieces)


def decode(block):
    """Returns the number of rows, and the columns."""
    rows, arity = struct.unpack_from("<ii", block)
    at = 8 + arity
    columns = []
    for code in block[8:at]:
        kind = _TYPES[code]
        if kind == "symbol":
            column, at = _read_symbols(block, at, rows)
        else:
            bits, at = _read_bits(block, at, rows)
            column = bits.view(DTYPES[kind])
        columns.append(column)
    return rows, columns


def parse(kind, texts):
    """A column, from the strings that a page in JSON has for its values."""
    convert = {"symbol": str, "float": float}.get(kind, int)
    return np.array([convert(text) for text in texts], DTYPES[kind])


def digest(rows, columns):
    """The wrapping sum of the rows' hashes, as the cluster computes it."""
    hashes = np.full(rows, _SEED, np.uint64)
    for column in columns:
        if column.dtype == object:
            distinct = {symbol: _hash(_bytes(symbol)) for symbol in set(column)}
            column = np.fromiter(map(distinct.get, column), np.uint64, rows)
        hashes = _extend(hashes, column.view(np.uint64))
    return int(hashes.sum())


def _bytes(symbol):
    return symbol if isinstance(symbol, bytes) else symbol.encode("utf-8", "surrogateescape")


def _read_bits(block, at, rows):
    width, base = struct.unpack_from("<BQ", block, at)
    if not width or not rows:
        return np.full(rows, base, np.uint64), at + 9
    # Each value is the top of the eight bytes that end with it. The first's begin in the base.
    words = np.ndarray(rows, "<u8", block, at + 1 + width, (width,))
    bits = words >> np.uint64(64 - 8 * width)
    bits += np.uint64(base)
    return bits, at + 9 + rows * width


def _read_symbols(block, at, rows):
    column = np.empty(rows, object)
    for row in range(rows):
        start = at + 4
        at = start + int.from_bytes(block[at:start], "little")
        column[row] = block[start:at].decode("utf-8", "surrogateescape")
    return column, at


def _extend(hashed, bits):
    """Takes Python's integers or numpy's arrays."""
    mixed = (hashed ^ bits) * 0x9E3779B97F4A7C15 & _MASK
    mixed = (mixed ^ mixed >> 32) * 0xD6E8FEB86659FD93 & _MASK
    return mixed ^ mixed >> 32


def _hash(data):
    hashed = _extend(_SEED, len(data))
    for (word,) in struct.iter_unpack("<Q", data + bytes(-len(data) % 8)):
        hashed = _extend(hashed, word)
    return hashed
