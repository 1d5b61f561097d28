"""Tells a partial WAL record from a damaged one, which PostgreSQL and pg_waldump report alike.

The layouts are those of xlog_internal.h and xlogrecord.h, as of PostgreSQL 15.
"""

import struct
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

PAGE_BYTES = 8192
SHORT_PAGE_HEADER_BYTES = 24
LONG_PAGE_HEADER_BYTES = 40
RECORD_HEADER_BYTES = 24
MIN_COMMIT_RECORD_BYTES = 34
MAX_RECORD_BYTES = 1 << 30

PAGE_HEADER = struct.Struct("=2xH4xQI")
"""xlp_info, xlp_pageaddr and xlp_rem_len."""
RECORD_HEADER = struct.Struct("=I4xQ")
"""xl_tot_len and xl_prev."""

XLP_FIRST_IS_CONTRECORD = 0x01
XLR_MAX_BLOCK_ID = 32
BKPBLOCK_HAS_IMAGE = 0x10
BKPBLOCK_SAME_REL = 0x80
BKPIMAGE_HAS_HOLE = 0x01
BKPIMAGE_COMPRESSED = 0x1C
MAIN_DATA_HEADERS = {255: struct.Struct("=xB"), 254: struct.Struct("=xI")}
"""By block id. Each holds the length of the main data, and is the record's last header."""
FIXED_HEADER_BYTES = {253: 3, 252: 5}
"""By block id: the replication origin and the top-level transaction id."""


def parse_lsn(text: str) -> int:
    high, low = text.split("/")
    return int(high, 16) << 32 | int(low, 16)


def round_up(value: int, multiple: int) -> int:
    return value + -value % multiple


def parse_block_header(record: bytes, offset: int) -> tuple[int, int]:
    """Returns the length of the block header at offset, and that of the data that it describes."""
    flags, data_length = struct.unpack_from("=xBH", record, offset)
    header_length = 8 if flags & BKPBLOCK_SAME_REL else 20
    if flags & BKPBLOCK_HAS_IMAGE:
        image_length, image_flags = struct.unpack_from("=H2xB", record, offset + 4)
        has_hole_length = image_flags & BKPIMAGE_HAS_HOLE and image_flags & BKPIMAGE_COMPRESSED
        header_length += 7 if has_hole_length else 5
        data_length += image_length
    return header_length, data_length


def is_length_confirmed(prefix: bytes, total_length: int) -> bool:
    """Returns whether the headers in a record's prefix add up to total_length.

    If they continue after the prefix, no commit may fit after any other possible end of the record.
    """
    offset = described_length = RECORD_HEADER_BYTES
    has_room_for_commit = False
    try:
        while described_length < total_length:
            block_id = prefix[offset]
            if header := MAIN_DATA_HEADERS.get(block_id):
                data_length: int = header.unpack_from(prefix, offset)[0]
                return described_length + header.size + data_length == total_length
            if block_id in FIXED_HEADER_BYTES:
                header_length, data_length = FIXED_HEADER_BYTES[block_id], 0
            elif block_id <= XLR_MAX_BLOCK_ID:
                header_length, data_length = parse_block_header(prefix, offset)
            else:
                return False
            offset += header_length
            described_length += header_length + data_length
            has_room_for_commit |= described_length + MIN_COMMIT_RECORD_BYTES <= len(prefix)
    except (IndexError, struct.error):
        return not has_room_for_commit
    return described_length == total_length


@dataclass(frozen=True)
class WalReader:
    directory: Path
    timeline: int
    segment_bytes: int

    def locate_byte(self, lsn: int) -> tuple[Path, int]:
        """Returns the segment file and the offset of lsn."""
        high, low = divmod(lsn, 1 << 32)
        segment, offset = divmod(low, self.segment_bytes)
        return self.directory / f"{self.timeline:08X}{high:08X}{segment:08X}", offset

    def read_bytes(self, lsn: int, byte_count: int) -> bytes:
        path, offset = self.locate_byte(lsn)
        with path.open("rb") as file:
            file.seek(offset)
            data = file.read(byte_count)
        if len(data) < byte_count:
            raise OSError(f"path={path} has no byte_count={byte_count} at offset={offset}")
        return data

    def get_header_bytes(self, page_lsn: int) -> int:
        return SHORT_PAGE_HEADER_BYTES if page_lsn % self.segment_bytes else LONG_PAGE_HEADER_BYTES

    def find_record_end(self, record_lsn: int, max_length: int = MAX_RECORD_BYTES) -> int | None:
        """Returns the replay position after a record at record_lsn, if its length is possible."""
        try:
            total_length: int = struct.unpack("=I", self.read_bytes(record_lsn, 4))[0]
        except OSError:
            return None
        if not RECORD_HEADER_BYTES <= total_length <= max_length:
            return None
        lsn, remaining_length = record_lsn, total_length
        while remaining_length > (free_bytes := -lsn % PAGE_BYTES):
            remaining_length -= free_bytes
            lsn += free_bytes + self.get_header_bytes(lsn + free_bytes)
        # Only a segment switch has no data. It extends to the end of the segment.
        is_switch = total_length == RECORD_HEADER_BYTES
        return round_up(lsn + remaining_length, self.segment_bytes if is_switch else 8)

    def is_record_end(self, record_lsn: int, end_lsn: int) -> bool:
        return self.find_record_end(record_lsn, end_lsn - record_lsn) == end_lsn

    def is_partial_record(self, start_lsn: int, end_lsn: int) -> bool:
        """Returns whether the WAL from a replay position to end_lsn is one unfinished record.

        xl_tot_len has no checksum until the record is complete, so it must agree with the later
        page headers and with the record's own headers. Raises OSError if a segment is unreadable.
        """
        # A primary splits a record only at a page boundary.
        if end_lsn % PAGE_BYTES or end_lsn <= start_lsn:
            return False
        prefix = b""
        total_length = received_length = 0
        for page_lsn in range(start_lsn - start_lsn % PAGE_BYTES, end_lsn, PAGE_BYTES):
            page = self.read_bytes(page_lsn, PAGE_BYTES)
            flags, address, remaining_length = PAGE_HEADER.unpack_from(page)
            if address != page_lsn or page_lsn >= start_lsn and (
                    remaining_length != total_length - received_length
                    or bool(flags & XLP_FIRST_IS_CONTRECORD) != (page_lsn > start_lsn)):
                return False
            fragment = page[max(start_lsn - page_lsn, self.get_header_bytes(page_lsn)):]
            if len(prefix) < PAGE_BYTES:
                prefix += fragment
            total_length = struct.unpack_from("=I", prefix)[0]
            received_length += len(fragment)
            if total_length <= received_length:
                return False
        if received_length < MIN_COMMIT_RECORD_BYTES:
            return True
        # A lost write leaves the well-formed records of a recycled segment, whose xl_prev is old.
        _, previous_lsn = RECORD_HEADER.unpack_from(prefix)
        return (self.is_record_end(previous_lsn, start_lsn)
                and is_length_confirmed(prefix, total_length))

    def find_last_segment_end(self, start_lsn: int) -> int:
        """Returns the start of the first segment from start_lsn's on that is missing or unused."""
        lsn = start_lsn - start_lsn % self.segment_bytes
        with suppress(FileNotFoundError):
            while (self.locate_byte(lsn)[0].stat().st_size == self.segment_bytes
                   and PAGE_HEADER.unpack(self.read_bytes(lsn, PAGE_HEADER.size))[1] == lsn):
                lsn += self.segment_bytes
        return lsn

    def find_last_page_end(self, start_lsn: int) -> int:
        """Skips up to a segment of invalid pages. A recycled page has an earlier xlp_pageaddr."""
        end_lsn = page_lsn = round_up(start_lsn, PAGE_BYTES)
        while page_lsn <= end_lsn + self.segment_bytes:
            with suppress(FileNotFoundError):
                if PAGE_HEADER.unpack(self.read_bytes(page_lsn, PAGE_HEADER.size))[1] == page_lsn:
                    end_lsn = page_lsn + PAGE_BYTES
            page_lsn += PAGE_BYTES
        return end_lsn

    def has_record_in_page(self, start_lsn: int) -> bool:
        """Returns whether the rest of start_lsn's page holds an xl_prev that is not stale."""
        data = self.read_bytes(start_lsn, -start_lsn % PAGE_BYTES)
        for offset in range(0, len(data) - RECORD_HEADER.size + 1, 8):
            _, previous_lsn = RECORD_HEADER.unpack_from(data, offset)
            if previous_lsn == start_lsn or self.is_record_end(previous_lsn, start_lsn + offset):
                return True
        return False

    def has_records_after(self, start_lsn: int) -> bool:
        """Returns whether more than a partial record follows a replay position.

        This is for a restarted server, which no longer knows where its WAL ends.
        """
        end_lsn = self.find_last_page_end(start_lsn)
        has_data = end_lsn - start_lsn >= PAGE_BYTES or (
            end_lsn > start_lsn and self.has_record_in_page(start_lsn))
        return has_data and not self.is_partial_record(start_lsn, end_lsn)

    def is_replayed(self, replayed_lsn: int, flushed_lsn: int) -> bool:
        """Returns whether no whole record lies between replayed_lsn and flushed_lsn."""
        return flushed_lsn <= replayed_lsn or self.is_partial_record(replayed_lsn, flushed_lsn)
