package io.kinetra.gateway.server;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.util.Base64;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Converts PKCS#1 and SEC 1 keys, which cert-manager writes by default, to the JDK's PKCS#8. */
final class PemKeys {
  private static final Pattern TRADITIONAL_KEY =
      Pattern.compile("-----BEGIN (?:RSA|EC) PRIVATE KEY-----([\\w+/=\\s]+)-----END");
  private static final byte[] VERSION_ZERO = {0x02, 0x01, 0x00};
  private static final int OCTET_STRING_TAG = 0x04;
  private static final int SEQUENCE_TAG = 0x30;
  private static final int LONG_LENGTH_FLAG = 0x80;

  private PemKeys() {}

  /**
   * Returns {@code keyText} unchanged unless it holds such a key. PKCS#8 only adds the algorithm,
   * which the certificate names.
   */
  static String convertToPkcs8(String keyText, String certificateText) throws CertificateException {
    Matcher key = TRADITIONAL_KEY.matcher(keyText);
    if (!key.find()) {
      return keyText;
    }
    String chain =
        certificateText.substring(Math.max(0, certificateText.indexOf("-----BEGIN CERTIFICATE")));
    byte[] publicKey =
        CertificateFactory.getInstance("X.509")
            .generateCertificate(openText(chain))
            .getPublicKey()
            .getEncoded();
    // The algorithm is the first element of the public key's sequence, and shorter than 128 bytes.
    int offset = 2 + (publicKey[1] < 0 ? publicKey[1] & (LONG_LENGTH_FLAG - 1) : 0);
    ByteArrayOutputStream content = new ByteArrayOutputStream();
    content.writeBytes(VERSION_ZERO);
    content.write(publicKey, offset, 2 + publicKey[offset + 1]);
    content.writeBytes(
        encodeElement(OCTET_STRING_TAG, Base64.getMimeDecoder().decode(key.group(1))));
    return "-----BEGIN PRIVATE KEY-----\n"
        + Base64.getMimeEncoder().encodeToString(encodeElement(SEQUENCE_TAG, content.toByteArray()))
        + "\n-----END PRIVATE KEY-----\n";
  }

  static InputStream openText(String text) {
    return new ByteArrayInputStream(text.getBytes(StandardCharsets.UTF_8));
  }

  private static byte[] encodeElement(int tag, byte[] content) {
    ByteArrayOutputStream element = new ByteArrayOutputStream();
    element.write(tag);
    int byteCount = content.length > 0xFF ? 2 : 1;
    if (content.length >= LONG_LENGTH_FLAG) {
      element.write(LONG_LENGTH_FLAG | byteCount);
    }
    for (int index = byteCount - 1; index >= 0; index--) {
      element.write(content.length >>> Byte.SIZE * index);
    }
    element.writeBytes(content);
    return element.toByteArray();
  }
}
