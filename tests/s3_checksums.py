"""S3's checksums, but for XXHash, by the names in its headers."""

import hashlib
import zlib


def crc(data, polynomial, size):
    table = list(range(256))
    for _ in range(8):
        table = [(entry >> 1) ^ (polynomial if entry & 1 else 0) for entry in table]
    ones = state = (1 << 8 * size) - 1
    for byte in data:
        state = table[(state ^ byte) & 255] ^ (state >> 8)
    return (state ^ ones).to_bytes(size, "big")


CHECKSUMS = {
    "crc32": lambda data: zlib.crc32(data).to_bytes(4, "big"),
    "crc32c": lambda data: crc(data, 0x82F63B78, 4),
    "crc64nvme": lambda data: crc(data, 0x9A6C9329AC4BC9B5, 8),
    "sha1": lambda data: hashlib.sha1(data).digest(),
    "sha256": lambda data: hashlib.sha256(data).digest(),
    "sha512": lambda data: hashlib.sha512(data).digest(),
    "md5": lambda data: hashlib.md5(data).digest(),
}
