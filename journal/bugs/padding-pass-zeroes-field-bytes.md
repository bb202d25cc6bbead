# The SDK zeroed bytes of fields instead of padding

**Found by** the independent test of the clients and the SDK at caf1e16.

**Symptom.** A task wrote five depths of 2.5 in `struct { std::array<Layer, 5> layers; bool is_active; }`, and the next task read
`0 2.5 2.5 2.5 2.5`. Every run was equally wrong, so `--verify` and `--check` passed. It dates from 626f108. The flood model has no such type.

**Cause.** g++ 12 expands `__builtin_clear_padding` for an array of over 64 bytes as a loop, and then clears the later padding at offsets that
lack the array's size.

**Fix.** The SDK passes the builtin a union that holds the element, for which GCC emits no loop. With optimization, the unrolled stores for
65,536 array elements took 45 s to compile, and without it 2 s, so the function is not optimized. An aggregate of over 16 KiB is split into
its fields, with the mask that Clang builds already use.

**Cost.** One call for each padded element. A class that cannot be split, with a million padded elements, compiles in 25 s and 3.2 GB instead of 0.6 s.
Modules must be rebuilt, since the faulty code is in them.

**Tests.** `SdkPadding.KeepsTheFieldsOfALongArrayBeforeFurtherPadding`, and test_random_padding.py, which lists the fields of random types by
itself. With the old header, 80 of its 180 types fail under g++. With the fix, none of 2,400 further types did.
