package org.accrete.server.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.KeyStoreException;
import java.security.PrivateKey;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;

/**
 * TLS with one key for the whole cluster. Whoever connects trusts that one certificate and no
 * other, whatever the host's name, so machines can be added without issuing anything.
 */
public final class Tls {
  private static final String ALIAS = "accrete";
  private static final String PROTOCOL = "TLSv1.3";

  /** The format insists on one. The file's permissions are what protects the key. */
  private static final String PASSWORD = "accrete";

  private Tls() {}

  /** For a node: presents the cluster's key, and trusts only it. */
  public static NodeTls forNode(Credentials credentials) throws IOException {
    try {
      // Taken out once: a key manager over the store would decrypt it again at every handshake.
      KeyStore store = keyStore(credentials);
      if (!(store.getKey(ALIAS, PASSWORD.toCharArray()) instanceof PrivateKey key)
          || !(store.getCertificate(ALIAS) instanceof X509Certificate certificate)) {
        throw new KeyStoreException("it has no key named " + ALIAS);
      }
      return new NodeTls(
          SslContextBuilder.forClient()
              .protocols(PROTOCOL)
              .trustManager(trusting(credentials.certificate()))
              .endpointIdentificationAlgorithm(null)
              .build(),
          SslContextBuilder.forServer(key, certificate).protocols(PROTOCOL).build(),
          true);
    } catch (GeneralSecurityException e) {
      throw new IOException("cannot use the key in " + credentials.keyStore(), e);
    }
  }

  /** For a client: trusts only the cluster whose certificate is in this file. */
  public static SSLContext forClient(Path certificate) throws IOException {
    try {
      SSLContext context = SSLContext.getInstance(PROTOCOL);
      context.init(null, new TrustManager[] {trusting(certificate)}, null);
      return context;
    } catch (GeneralSecurityException e) {
      throw new IOException(certificate + " is not a cluster's certificate", e);
    }
  }

  /** The JDK makes certificates only through its keytool. */
  static void generate(Credentials credentials) throws IOException {
    Files.deleteIfExists(credentials.certificate());
    Files.deleteIfExists(credentials.keyStore());
    Files.setPosixFilePermissions(
        credentials.folder(), PosixFilePermissions.fromString("rwx------"));
    keytool(
        credentials,
        "-genkeypair -keyalg EC -groupname secp256r1 -dname CN=accrete -validity 3650"
            + " -startdate -1d -ext SAN=dns:accrete,dns:localhost,ip:127.0.0.1");
    Files.setPosixFilePermissions(
        credentials.keyStore(), PosixFilePermissions.fromString("rw-------"));
    Credentials.sync(credentials.keyStore());
    Credentials.sync(credentials.folder());

    // The certificate comes last and whole, so that it shows the key to be complete.
    Path draft = credentials.folder().resolve("cluster.pem.new");
    Credentials.sync(Files.write(draft, keytool(credentials, "-exportcert -rfc")));
    Files.move(draft, credentials.certificate(), StandardCopyOption.ATOMIC_MOVE);
    Credentials.sync(credentials.folder());
  }

  private static byte[] keytool(Credentials credentials, String arguments) throws IOException {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "keytool").toString());
    command.addAll(List.of(arguments.split(" ")));
    command.addAll(List.of("-alias", ALIAS, "-storepass", PASSWORD));
    command.addAll(List.of("-keystore", credentials.keyStore().toString()));
    Process process = new ProcessBuilder(command).start();
    byte[] output = process.getInputStream().readAllBytes();
    if (process.onExit().join().exitValue() != 0) {
      throw new IOException("keytool failed: " + new String(output, UTF_8));
    }
    return output;
  }

  private static KeyStore keyStore(Credentials credentials)
      throws IOException, GeneralSecurityException {
    return KeyStore.getInstance(credentials.keyStore().toFile(), PASSWORD.toCharArray());
  }

  private static TrustManager trusting(Path file) throws IOException, GeneralSecurityException {
    try (InputStream in = Files.newInputStream(file)) {
      Certificate certificate = CertificateFactory.getInstance("X.509").generateCertificate(in);
      return new PinnedCertificate(certificate);
    }
  }
}
