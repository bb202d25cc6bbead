"""Flips bits in the shared memory and the spill files of a site process that the test has started."""

import mmap
import os
from pathlib import Path


def list_extents(descriptor):
    end = 0
    while True:
        try:
            begin = os.lseek(descriptor, end, os.SEEK_DATA)
        except OSError:
            return
        end = os.lseek(descriptor, begin, os.SEEK_HOLE)
        yield begin, end


def damage_pages(pid, file_name_part, prefixes):
    """Flips a bit in each page of the matching files whose first 8 bytes are in `prefixes`. Returns their count."""
    page_count = 0
    for path in Path(f"/proc/{pid}/fd").iterdir():
        try:
            if file_name_part not in path.readlink().name:
                continue
            file = open(path, "r+b", buffering=0)
        except FileNotFoundError:  # The site has just closed the descriptor.
            continue
        with file:
            for begin, end in list_extents(file.fileno()):
                for offset in range(begin, end, mmap.PAGESIZE):
                    if (prefix := os.pread(file.fileno(), 8, offset)) in prefixes:
                        page_count += os.pwrite(file.fileno(), bytes([prefix[0] ^ 4]), offset)
    return page_count
