# K100: `saveInBackground` in the handler of a durable message threw an exception that did not name it

Found by an independent, model-run test.

**How it showed.** The stream stayed blocked, and the exception and the manual spoke only of a call, timer or watch.

**Cause.** The refusal is intended: a crash would lose the callback, and with it whatever the message leaves to it. Only the texts were incomplete.

**Fix.** The exception, the Javadoc and the manual name it. Allowing the call was tried, and broke the test of that rule.

**Test.** `DurableMessageTest.keepsAMessageThatItsHandlerLeavesToALaterCallback` already covers the refusal.

**Cost.** None.
