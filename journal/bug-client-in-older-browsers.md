# The JavaScript client threw in Safari 16 and Chrome 119

**Found by** an independent model-run test, in Node.js without `URL.canParse`.

**Cause.** The type checker limits the language to ES2022, but its DOM types are those of today's browsers.

**Fix.** The client uses `new URL`. `browsers.test.js` compares every global and method in its source with MDN's tables for those two browsers, and
looks for the two forms of ES2022 syntax that Safari 16 lacks. It reports nothing else. No such browser was run.

**Rejected.** Older DOM types list what any two engines have, not what Safari has. ESLint's plugins would add a second linter for one check.
