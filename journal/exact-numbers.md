# Numbers that changed between a client and an actor

## Problem

An independent model-run test saw the `BigDecimal` 1234567890123456.78 arrive as 1234567890123456.8, and NaN as a string. Each direction had more:

| Direction | Value | Before | Now |
|---|---|---|---|
| To JavaScript | A decimal that no double prints | Rounded by `JSON.parse`; `1E+400` was infinity | A `Decimal` with the text |
| To any client | NaN, infinity | A string | The reply is `unknown`, the update `detached` |
| From JavaScript | NaN, infinity | `null`, so an optional field was silently absent | `malformed`, in the client |
| From JavaScript | `2 ** 60` for a `long` | 1152921504606847000, which is another number | Sent with an exponent, which a `long` refuses |
| From any client | 9007199254740993 for a `double`; a long decimal for an `Object` or `JsonNode` | Rounded | `malformed` |

Trees were never checked, although `StrictNumbers` listed them: Jackson passes their deserializer to no modifier.

## Options

- **Write a `BigDecimal` as a string.** Simple, but it changes the released JSON for every HTTP client, whose text was exact.
- **Give such a number to JavaScript as a string.** It could not be sent back, because the gateway converts no string to a number.
- **Let `Decimal` have `valueOf`.** Then `"" + price` would round silently, so it has none.
- **Accept for a `double` only its shortest text.** That refuses C's `%.17g`, and some output of JDK 17. The rule is instead that the double differs
  from the text by less than a unit of the text's last digit. A `float` still takes the nearest value, because JavaScript can send only doubles.

The client tells a double from a decimal by its digits, so the gateway now writes the shortest ones, as JavaScript does. JDK 17 wrote 2e23 as 1.9999999999999998E23.

## Cost

The client converts each number of 16 or more characters once more, and leaves the built-in parser only if one is inexact. The gateway compares two
`BigDecimal`s for each `double` of over 15 characters in a body. Neither was timed.
