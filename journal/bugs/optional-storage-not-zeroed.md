# An empty optional kept old bytes in two kinds of aggregate

**Found by** the independent test of the clients and the SDK at caf1e16.

**Symptom.** A correct program failed as impure if an optional stood beside a field with no default constructor, or one of an unnamed type.

**Cause.** The SDK counted fields with empty initializer lists, and took every unnamed type for an anonymous member.

**Fix.** If empty lists do not initialize an aggregate, its fields are counted with converting probes. GCC declares no assignment operator
for an anonymous member, which tells the two apart.

**Limit.** Probes count each element of a built-in array as a field, and a wrong count would not compile. So the optionals of an aggregate
with both such an array and a field without a default are still not zeroed. docs/programming.md says so. Such a program can fail as impure.

**Test.** `SdkPadding.ClearsOptionalsBesideFieldsWithNoDefaultOrTypeName`.
