package io.kinetra.gateway.server;

import io.kinetra.config.PrivateFiles;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import org.jspecify.annotations.Nullable;

/** A PEM certificate chain and its unencrypted PEM key. One thread at a time may use it. */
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
    String certificateText = PrivateFiles.readText(certificateFile);
    String keyText = PrivateFiles.readText(keyFile);
    String text = certificateText + keyText;
    if (context == null || !text.equals(loadedText)) {
      try {
        SslContext loaded =
            SslContextBuilder.forServer(
                    PemKeys.openText(certificateText),
                    PemKeys.openText(PemKeys.convertToPkcs8(keyText, certificateText)))
                .build();
        // A renewal may have replaced only one of the files so far.
        GatewayWarmUp.exchangeFrame(loaded);
        context = loaded;
      } catch (IllegalArgumentException | CertificateException e) {
        throw new IOException(
            e.getMessage()
                + "; expected a PEM certificate chain and an"
                + " unencrypted PEM key in PKCS#8, PKCS#1 or SEC 1",
            e);
      }
      loadedText = text;
    }
    return context;
  }
}
