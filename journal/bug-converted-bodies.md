# The gateway converted bodies silently (F23)

**Found by** an independent model-run test of the gateway.

## Symptom

`Date.now()` as an `Instant` became the year 58991, and 5000 as a `Duration` 83 minutes. A `LocalDate` dropped its time, and two spellings of one
`UUID` key lost an entry.

## Cause

Jackson's time module is lenient, and only integer keys were checked.

## Fix

`StrictConversions` accepts only strings for times, refuses the strings that Jackson would read as a timestamp or truncate, and compares a map's size with
the number of its keys. An `OffsetDateTime` keeps its offset. Requiring canonical keys was rejected, because many clients write UUIDs in upper case.
Unpaired surrogates have [their own fix](bug-unpaired-surrogates.md).

## Test

Seven rows of `JsonTest.refusesValuesThatTheTypeCannotHoldWithoutNamingAClass`, which fail on the parent commit. The original reproduction passes.

## Cost

A client that sends times as numbers of seconds must send ISO 8601 strings.
