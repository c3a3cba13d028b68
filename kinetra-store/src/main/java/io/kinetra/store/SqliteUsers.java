package io.kinetra.store;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether any node of a cluster has an SQLite file open. Each holds a shared lock on the
 * cluster's byte of {@code FILE-users}, which ends with its process. Closing any descriptor of a
 * file ends all locks of the process on it, so a process has one instance for each file.
 */
final class SqliteUsers {
  /** Another process's query holds a byte for some microseconds. */
  private static final int LOCK_ATTEMPT_COUNT = 10;

  private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final Map<Path, SqliteUsers> INSTANCES = new HashMap<>();

  private record Registration(FileLock lock, Set<SqlitePool> pools) {}

  private final FileChannel channel;
  private final Map<Long, Registration> registrationsByCluster = new HashMap<>();

  private SqliteUsers(Path lockFile) throws IOException {
    DefaultStoreFile.createPrivateFile(lockFile);
    channel = FileChannel.open(lockFile, StandardOpenOption.READ, StandardOpenOption.WRITE);
  }

  static synchronized void register(SqlitePool pool, Path file, long clusterId) throws IOException {
    SqliteUsers users = openInstance(file);
    Registration registration = users.registrationsByCluster.get(clusterId);
    if (registration == null) {
      FileLock lock = users.tryLock(clusterId, /* isShared= */ true);
      if (lock == null) {
        throw new IOException("another process holds a lock on " + file + "-users");
      }
      registration = new Registration(lock, new HashSet<>());
      users.registrationsByCluster.put(clusterId, registration);
    }
    registration.pools().add(pool);
  }

  static synchronized boolean isRegistered(Path file, long clusterId) throws IOException {
    SqliteUsers users = openInstance(file);
    if (users.registrationsByCluster.containsKey(clusterId)) {
      return true;
    }
    try (FileLock lock = users.tryLock(clusterId, /* isShared= */ false)) {
      return lock == null;
    }
  }

  static synchronized void unregister(SqlitePool pool) throws IOException {
    for (SqliteUsers users : INSTANCES.values()) {
      for (Registration registration : users.registrationsByCluster.values()) {
        if (registration.pools().remove(pool) && registration.pools().isEmpty()) {
          registration.lock().release();
        }
      }
      users.registrationsByCluster.values().removeIf(unused -> unused.pools().isEmpty());
      if (users.registrationsByCluster.isEmpty()) {
        users.channel.close();
      }
    }
    INSTANCES.values().removeIf(users -> !users.channel.isOpen());
  }

  private static SqliteUsers openInstance(Path file) throws IOException {
    Path lockFile = Path.of(file.toRealPath() + "-users");
    SqliteUsers users = INSTANCES.get(lockFile);
    if (users == null) {
      users = new SqliteUsers(lockFile);
      INSTANCES.put(lockFile, users);
    }
    return users;
  }

  private @Nullable FileLock tryLock(long clusterId, boolean isShared) throws IOException {
    for (int attempt = 0; attempt < LOCK_ATTEMPT_COUNT; attempt++) {
      FileLock lock = channel.tryLock(clusterId >>> 2, 1, isShared);
      if (lock != null) {
        return lock;
      }
      LockSupport.parkNanos(RETRY_NANOS);
    }
    return null;
  }
}
