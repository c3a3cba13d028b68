package io.kinetra.cli.node;

import java.util.Locale;

/** The settings of a node other than its tuning keys, which are below {@code config}. */
public enum Setting {
  BIND("bind"),
  ADVERTISE("advertise"),
  CLUSTER_NAME("cluster_name"),
  SEEDS("seeds"),
  SEEDS_COMPLETE("seeds_complete"),
  KEY_FILE("key_file"),
  DATA_DIRECTORY("data_directory"),
  MACHINE("machine"),
  ZONE("zone"),
  ROLES("roles"),
  APP("app"),
  MONITORING_BIND("monitoring.bind"),
  GATEWAY_BIND("gateway.bind"),
  GATEWAY_PUBLIC_URL("gateway.public_url"),
  GATEWAY_TLS_CERTIFICATE_FILE("gateway.tls_certificate_file"),
  GATEWAY_TLS_KEY_FILE("gateway.tls_key_file"),
  GATEWAY_TOKEN_KEY_FILE("gateway.token_key_file"),
  GATEWAY_TOKEN_JWKS_URL("gateway.token_jwks_url"),
  GATEWAY_TOKEN_ISSUER("gateway.token_issuer");

  private final String key;

  Setting(String key) {
    this.key = key;
  }

  /** Returns the dotted key in a configuration file. */
  public String getKey() {
    return key;
  }

  boolean isList() {
    return this == SEEDS || this == ROLES || this == APP;
  }

  boolean isPath() {
    return this == APP || key.endsWith("file") || key.endsWith("directory");
  }

  /** Returns the command-line option, such as {@code --key-file}. */
  public String getOptionName() {
    return "--" + key.replaceAll("[._]", "-");
  }

  /** Returns the environment variable of a dotted key, such as {@code KINETRA_KEY_FILE}. */
  public static String toVariableName(String key) {
    return "KINETRA_" + key.replace('.', '_').toUpperCase(Locale.ROOT);
  }
}
