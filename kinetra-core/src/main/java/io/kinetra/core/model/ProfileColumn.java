package io.kinetra.core.model;

import io.kinetra.core.codec.WireWriter;
import it.unimi.dsi.fastutil.objects.Object2IntLinkedOpenHashMap;
import it.unimi.dsi.fastutil.objects.Object2IntMap;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The immutable, dictionary-encoded profiles of a view's slots. The dictionary is in the order of
 * first occurrence, so equal views have equal indexes. With one profile, a slot occupies no memory.
 */
final class ProfileColumn {
  private static final short[] NO_INDEXES = {};

  private final List<MemberProfile> dictionary;
  private final short[] indexes;

  /** Encodes {@code profilesBySlot}; a slot that has never been occupied is null. */
  ProfileColumn(@Nullable MemberProfile[] profilesBySlot) {
    Object2IntMap<MemberProfile> distinct = new Object2IntLinkedOpenHashMap<>();
    short[] slotIndexes = new short[profilesBySlot.length];
    for (int slot = 0; slot < slotIndexes.length; slot++) {
      MemberProfile profile = profilesBySlot[slot];
      if (profile != null) {
        slotIndexes[slot] = (short) distinct.computeIfAbsent(profile, unused -> distinct.size());
      }
    }
    dictionary = distinct.isEmpty() ? List.of(MemberProfile.EMPTY) : List.copyOf(distinct.keySet());
    indexes = distinct.size() > 1 ? slotIndexes : NO_INDEXES;
  }

  static ProfileColumn of(int slotCount, List<Member> members) {
    @Nullable MemberProfile[] profiles = new MemberProfile[slotCount];
    members.forEach(member -> profiles[member.slot()] = member.profile());
    return new ProfileColumn(profiles);
  }

  List<MemberProfile> getDictionary() {
    return dictionary;
  }

  MemberProfile get(int slot) {
    return dictionary.get(getIndex(slot));
  }

  /**
   * Returns the column after {@code admissions}, which is this one if no slot's profile changes.
   *
   * @param candidates the profiles that {@link ViewDelta.Admission#profileIndex} refers to
   */
  ProfileColumn admit(
      int slotCount, List<ViewDelta.Admission> admissions, List<MemberProfile> candidates) {
    if (admissions.stream()
        .allMatch(
            admission -> candidates.get(admission.profileIndex()).equals(get(admission.slot())))) {
      return this;
    }
    @Nullable MemberProfile[] profiles = toArray(slotCount);
    for (ViewDelta.Admission admission : admissions) {
      profiles[admission.slot()] = candidates.get(admission.profileIndex());
    }
    return new ProfileColumn(profiles);
  }

  ProfileColumn changeZones(int slotCount, List<ZoneChange> changes) {
    if (changes.isEmpty()) {
      return this;
    }
    @Nullable MemberProfile[] profiles = toArray(slotCount);
    changes.forEach(change -> profiles[change.slot()] = get(change.slot()).withZone(change.zone()));
    return new ProfileColumn(profiles);
  }

  private @Nullable MemberProfile[] toArray(int slotCount) {
    @Nullable MemberProfile[] profiles = new MemberProfile[slotCount];
    Arrays.setAll(profiles, this::get);
    return profiles;
  }

  /** Returns the number of distinct profiles in the slots before {@code endSlot}. */
  int countProfilesBefore(int endSlot) {
    int count = 0;
    for (int slot = 0; slot < endSlot; slot++) {
      count = Math.max(count, getIndex(slot) + 1);
    }
    return count;
  }

  /**
   * Writes the index of {@code slot}, and its profile unless that is among the {@code knownCount}
   * that earlier slots have introduced. Returns the new count.
   */
  int writeSlot(int slot, int knownCount, WireWriter writer) {
    writer.writeVarLong(getIndex(slot));
    if (getIndex(slot) < knownCount) {
      return knownCount;
    }
    get(slot).write(writer);
    return knownCount + 1;
  }

  private int getIndex(int slot) {
    return slot < indexes.length ? indexes[slot] : 0;
  }
}
