package io.kinetra.gateway.server;

import io.kinetra.api.Outcome;
import io.kinetra.gateway.protocol.Reason;
import io.kinetra.gateway.protocol.Result;

/**
 * Explains an outcome other than a reply. An exception or a database error can hold secrets, so
 * only a trusted client gets it; others get what precedes the first colon of a refusal's detail.
 */
final class Explanations {
  private Explanations() {}

  static Result.Refused explainRefusal(Outcome.Refused<?> refused, boolean isTrusted) {
    return explainRefusal(Reason.of(refused.reason()), refused.detail(), isTrusted);
  }

  static Result.Refused explainRefusal(Reason reason, String fullDetail, boolean isTrusted) {
    String detail = isTrusted ? fullDetail : fullDetail.split(":", 2)[0];
    if (reason == Reason.START_FAILED) {
      boolean showsCause = isTrusted && !detail.isEmpty();
      return new Result.Refused(
          reason, reason.getDefaultMessage() + (showsCause ? ": " + detail : ""));
    }
    return new Result.Refused(reason, detail.isEmpty() ? reason.getDefaultMessage() : detail);
  }

  static Result explainUnknown(Outcome.Unknown<?> unknown, boolean isTrusted) {
    if (unknown.cause().startsWith(Outcome.Unknown.STORE_FAILURE_PREFIX)) {
      return new Result.Unknown(
          isTrusted
              ? unknown.cause()
              : Outcome.Unknown.STORE_FAILURE_PREFIX + "the database is unavailable");
    }
    String message =
        unknown.isFailure()
            ? "the actor failed while it handled the request"
            : "no reply arrived; the request may or may not have been handled";
    return new Result.Unknown(isTrusted ? message + ": " + unknown.cause() : message);
  }
}
