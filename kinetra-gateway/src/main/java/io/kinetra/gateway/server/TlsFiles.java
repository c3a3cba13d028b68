package io.kinetra.gateway.server;

import io.kinetra.node.storage.PrivateFiles;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** A PEM certificate chain and its unencrypted PKCS#8 key. One thread at a time may use it. */
public final class TlsFiles {
  private final Path certificateFile;
  private final Path keyFile;
  private String loadedText = "";
  private @Nullable SslContext context;

  public TlsFiles(Path certificateFile, Path keyFile) {
    this.certificateFile = certificateFile;
    this.keyFile = keyFile;
  }

  /** Returns the context for the files' current content, which is parsed only after a change. */
  public SslContext loadContext() throws IOException {
    String text = PrivateFiles.readText(certificateFile) + PrivateFiles.readText(keyFile);
    if (context == null || !text.equals(loadedText)) {
      try {
        SslContext loaded =
            SslContextBuilder.forServer(certificateFile.toFile(), keyFile.toFile()).build();
        // A renewal may have replaced only one of the files so far.
        GatewayWarmUp.exchangeFrame(loaded);
        context = loaded;
      } catch (IllegalArgumentException e) {
        throw new IOException(
            e.getMessage()
                + "; expected a PEM certificate chain and an"
                + " unencrypted PKCS#8 key, as written by `openssl pkcs8 -topk8 -nocrypt`",
            e);
      }
      loadedText = text;
    }
    return context;
  }
}
