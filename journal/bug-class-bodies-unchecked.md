# A body whose type is a class needed none of its fields

**Found by** an independent model-run test of the clients and connectors.

## Symptom

`{}` reached an actor as an order with a price limit of 0. A blank string became an empty `Optional`, and an untyped value could contain nulls.

## Cause

Jackson requires only constructor parameters, coerces blank strings, and ignores the rule for nulls inside an `Object`.

## Fix

`RequiredProperties` checks fields and setters, except those with `@JsonAlias` or `@JsonUnwrapped`. Blank strings are not coerced. An `Object` may contain no
null; a `JsonNode` may.

## Test

Five rows of `JsonTest.refusesValuesThatTheTypeCannotHoldWithoutNamingAClass`, which fail on the parent commit. The original reproduction passes.

## Cost

Such a body is buffered once more. A field that clients omit must be declared `@Nullable` or `Optional`, as the guide says.

## Follow-up

An independent model-run test of this fix found that it read `@Nullable` only from the setter, and so refused valid bodies. The field and the getter now count
too. The same test showed that `java.util.Date` still took numbers and 31 February. `JsonTest` has all three cases.

A second independent test found another regression: six kinds of valid body got 400, because Jackson lists as settable a collection's getter, a final
field, a back reference and the type id, and because names were compared with their case. It also found builders and aliased fields unchecked, and that
`Timestamp` and `Calendar` took numbers. All nine cases of `RequiredPropertiesTest` fail without that repair.

A third found that a builder's optional fields had become required, and that every final field was exempt. `@Nullable` on the built class now counts, and a
final field is exempt only if its class initializes it.
