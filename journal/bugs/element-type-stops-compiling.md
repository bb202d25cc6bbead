# Some element types with a constructor template do not compile

**Found by** the independent test of the changes caf1e16..af96c92.

**Symptom.** After 2f6ded9, 6 of 51 unusual types no longer compiled as an item's element. Three more did not at caf1e16 either.

**Cause.** The SDK finds an aggregate's fields by initializing them from probes. An unconstrained constructor template makes that ambiguous,
which gave too low a count. If it is also `constexpr`, both compilers instantiate its body with the probe.

**Fix.** A count is used only if no further field accepts an empty list. That restores four of the six types.

**Status.** Open. No probe avoids the instantiation. Without probes, no optional in an aggregate would be zeroed, and correct programs would fail
on a cluster, which is worse than an error of the compiler.

**Tests.** `SdkPadding.ClearsOptionalsBesideFieldsWithNoDefaultOrTypeName`; `test_field_with_an_unconstrained_constructor_compiles`, expected to fail.
