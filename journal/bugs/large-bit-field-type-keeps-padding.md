# A large type with a bit-field kept its padding

**Found by** the independent test of the changes caf1e16..af96c92. 2f6ded9 caused it.

**Symptom.** `--check` failed a correct program whose elements had over 16 KiB and a bit-field.

**Cause.** Such a type was split into its fields, and a field with no address disables the mask.

**Fix.** A type is split only if all its fields bind to mutable references.

**Test.** `SdkPadding.ClearsExactlyThePadding`.
