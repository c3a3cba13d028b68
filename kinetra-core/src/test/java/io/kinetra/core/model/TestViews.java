package io.kinetra.core.model;

/** Builds views for the tests of other packages. */
public final class TestViews {
  private TestViews() {}

  /** Returns the members of {@code view} under {@code wireVersion}, with default settings. */
  public static View withWireVersion(View view, int wireVersion) {
    return new View(
        view.getRef(),
        view.slots,
        view.profiles,
        wireVersion,
        StoreIds.UNIDENTIFIED,
        0,
        StoreEpoch.NONE,
        PauseSetting.NONE);
  }
}
