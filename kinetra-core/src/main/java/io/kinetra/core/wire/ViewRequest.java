package io.kinetra.core.wire;

import static io.kinetra.core.codec.WireVersions.V6;
import static io.kinetra.core.wire.Encoded.Form.BYTE;
import static io.kinetra.core.wire.Encoded.Form.OPTIONAL;
import static io.kinetra.core.wire.Encoded.Form.VIEW_NUMBER;

import io.kinetra.core.model.PairChange;
import io.kinetra.core.model.StoreEpoch;
import io.kinetra.core.model.ZoneChange;
import org.jspecify.annotations.Nullable;

/**
 * Asks the leader for a view whose number exceeds {@code floorViewNumber}, and whose active wire
 * version is at least {@code wireVersion}. It also proposes {@code storeId}, unless that is 0, and
 * a view from {@code minDiscardViewNumber} on that records the decision to discard components, and
 * {@code zoneChange}, {@code storeEpoch}, {@code pairChange} and {@code maxPauseNanos}. A member
 * repeats it until its view satisfies it.
 */
public record ViewRequest(
    @Encoded(VIEW_NUMBER) int floorViewNumber,
    @Encoded(BYTE) int wireVersion,
    long storeId,
    @Since(V6) @Encoded(VIEW_NUMBER) int minDiscardViewNumber,
    @Since(V6) @Encoded(OPTIONAL) @Nullable ZoneChange zoneChange,
    @Since(V6) StoreEpoch storeEpoch,
    @Since(V6) @Encoded(OPTIONAL) @Nullable PairChange pairChange,
    @Since(V6) long maxPauseNanos)
    implements ControlMessage {}
