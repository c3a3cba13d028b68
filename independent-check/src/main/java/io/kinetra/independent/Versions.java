package io.kinetra.independent;

import java.util.List;
import java.util.stream.Stream;

/** The saved state of a {@link Journal} in two application versions. */
@SuppressWarnings("SameNameButDifferent") // A type keeps its name from version to version.
final class Versions {
  private Versions() {}

  private static List<Long> appendId(List<Long> ids, long id) {
    return Stream.concat(ids.stream(), Stream.of(id)).toList();
  }

  static final class First implements Journal.Schema<First.State> {
    public record State(List<Long> ids) {}

    @Override
    public Class<State> getType() {
      return State.class;
    }

    @Override
    public State createEmpty() {
      return new State(List.of());
    }

    @Override
    public State append(State state, long id) {
      return new State(appendId(state.ids(), id));
    }

    @Override
    public List<Long> getIds(State state) {
      return state.ids();
    }

    @Override
    public long getNewFieldCount(State state) {
      return -1;
    }
  }

  /** Adds a component that counts this version's appends, which a rollback must not reset. */
  static final class Second implements Journal.Schema<Second.State> {
    public record State(List<Long> ids, long newFieldCount) {}

    @Override
    public Class<State> getType() {
      return State.class;
    }

    @Override
    public State createEmpty() {
      return new State(List.of(), 0);
    }

    @Override
    public State append(State state, long id) {
      return new State(appendId(state.ids(), id), state.newFieldCount() + 1);
    }

    @Override
    public List<Long> getIds(State state) {
      return state.ids();
    }

    @Override
    public long getNewFieldCount(State state) {
      return state.newFieldCount();
    }
  }

  /** Reorders the components of {@link Second}, so it must neither join it nor read its states. */
  static final class Third implements Journal.Schema<Third.State> {
    public record State(long newFieldCount, List<Long> ids) {}

    @Override
    public Class<State> getType() {
      return State.class;
    }

    @Override
    public State createEmpty() {
      return new State(0, List.of());
    }

    @Override
    public State append(State state, long id) {
      return new State(state.newFieldCount() + 1, appendId(state.ids(), id));
    }

    @Override
    public List<Long> getIds(State state) {
      return state.ids();
    }

    @Override
    public long getNewFieldCount(State state) {
      return state.newFieldCount();
    }
  }
}
