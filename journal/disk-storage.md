# Disk storage

Sites need atomic, ordered batches with values up to 192 MiB, and 1,000 sites may share a test host.

LMDB was chosen for having no threads, cache or recovery step of its own. RocksDB (background compaction rewrites large
values) and SQLite (its write-ahead log writes them twice) were not measured.

One writer thread commits all waiting batches in one transaction. A single 100 B batch takes 0.5 to 0.9 ms, and 1,000
concurrent ones take 2.8 to 3.1 ms together. A 64 MiB value takes about 400 ms, and small batches wait behind it since
batches are ordered; callers that care should write large bodies in chunks.

What LMDB lacks, and what was added:

- It has no checksums. Each record has one over its key and value. Checking during a prefix scan is not enough: a record
  with a damaged key leaves its prefix and would look absent. Opening the store therefore reads and counts all records,
  which makes start-up linear in the stored bytes.
- A truncated file raises SIGBUS, and a healthy file may be shorter than its last page. The file is extended sparsely to
  the map size, which starts at 1 MiB and doubles, so a short file can be refused with an error.
- It leaves the data file's descriptor inheritable, so it is marked close-on-exec to keep it from workers.

Damaged index pages remain unchecked.
