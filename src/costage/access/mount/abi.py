"""The messages of `<linux/fuse.h>` that the mount uses. Each structure skips the fields that it does not need."""

import enum
from struct import Struct

VERSION = (7, 39)
ROOT_NODE_ID = 1
MAX_TRANSFER_SIZE = 1 << 20


class Opcode(enum.IntEnum):
    LOOKUP = 1
    FORGET = 2
    GETATTR = 3
    SETATTR = 4
    MKDIR = 9
    UNLINK = 10
    RMDIR = 11
    RENAME = 12
    OPEN = 14
    READ = 15
    WRITE = 16
    STATFS = 17
    RELEASE = 18
    FSYNC = 20
    GETXATTR = 22
    FLUSH = 25
    INIT = 26
    OPENDIR = 27
    RELEASEDIR = 29
    GETLK = 31
    SETLK = 32
    SETLKW = 33
    CREATE = 35
    INTERRUPT = 36
    BATCH_FORGET = 42
    READDIRPLUS = 44
    RENAME2 = 45


class Feature(enum.IntFlag):
    ASYNC_READ = 1 << 0
    POSIX_LOCKS = 1 << 1
    ATOMIC_O_TRUNC = 1 << 3
    BIG_WRITES = 1 << 5
    FLOCK_LOCKS = 1 << 10
    DO_READDIRPLUS = 1 << 13
    PARALLEL_DIROPS = 1 << 18
    MAX_PAGES = 1 << 22
    HANDLE_KILLPRIV_V2 = 1 << 28  # No file is set-user-ID, so the kernel need not ask before each write.
    INIT_EXT = 1 << 30
    DIRECT_IO_ALLOW_MMAP = 1 << 36


FOPEN_DIRECT_IO = 1 << 0
FOPEN_KEEP_CACHE = 1 << 1
FOPEN_NOFLUSH = 1 << 5
FATTR_MODE = 1 << 0
FATTR_SIZE = 1 << 3
FATTR_FH = 1 << 6
RENAME_NOREPLACE = 1
NOTIFY_INVAL_INODE = 2

IN_HEADER = Struct("=4xIQQ8xI4x")  # opcode, unique, nodeid, pid
OUT_HEADER = Struct("=IiQ")  # len, error, unique
INIT_IN = Struct("=8xIQ")  # max_readahead, flags and flags2
INIT_OUT = Struct("=4I2H2IH2xI28x")
# major, minor, max_readahead, flags, max_background, congestion_threshold, max_write, time_gran, max_pages, flags2
UINT64_IN = Struct("=Q")  # The leading fh, nlookup or unique of a request.
BATCH_FORGET_IN = Struct("=8x")
FORGET_ONE = Struct("=QQ")  # nodeid, nlookup
ATTRIBUTES = Struct("=6Q7I4xI4x")  # ino, size, blocks, three times, their nanoseconds, mode, nlink, uid, gid, blksize
ENTRY_OUT = Struct("=Q8xQQI4x")  # nodeid, entry_valid, attr_valid, entry_valid_nsec
ATTR_OUT = Struct("=QI4x")  # attr_valid, attr_valid_nsec
SETATTR_IN = Struct("=I12xQ44xI")  # valid, size, mode
MKDIR_IN = Struct("=8x")
RENAME2_IN = Struct("=QI4x")  # newdir, flags
OPEN_IN = Struct("=I")  # flags
CREATE_IN = Struct("=I12x")  # flags
OPEN_OUT = Struct("=QI4x")  # fh, open_flags
WRITE_FILE_FLAGS_IN = Struct("=32xI")
"""The present flags of the descriptor, such as O_APPEND."""
TRANSFER_IN = Struct("=QQI20x")  # fh, offset and size of a read or a write
FLUSH_IN = Struct("=Q8xQ")  # fh, lock_owner
LOCK_IN = Struct("=4Q3I")  # fh, owner, start, end, type, pid, lk_flags
LOCK_OUT = Struct("=QQII")  # start, end, type, pid
GETXATTR_IN = SIZE_OUT = Struct("=I4x")  # size
DIRENT = Struct("=QQII")  # ino, off, namelen, type
INVAL_INODE_OUT = Struct("=Q16x")  # ino; the zero offset and length cover all pages
STATFS_OUT = Struct("=5Q3I28x")  # blocks, bfree, bavail, files, ffree, bsize, namelen, frsize
