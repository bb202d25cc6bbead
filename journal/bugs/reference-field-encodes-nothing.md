# A struct with a reference field was encoded as 0 bytes

**Found by.** The independent test of memory and workers at 7f9a980.

**Symptom.** `emit_value` of such a struct gave an empty value, with exit code 0.

**Cause.** `count_fields` returns 0 if a later field cannot be initialized from `{}`. Structured bindings verify every
other count.

**Fix.** A `static_assert` requires that a struct with no counted field is empty. It covers the runtime's own messages
too.

**Test.** `SdkCompileError.reference_field` fails without the fix.
