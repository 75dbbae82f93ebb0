package org.accrete.formats.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.Reader;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;

/** Text in another encoding, as UTF-8. No character is replaced. */
final class Utf8Transcoder extends InputStream {
  private static final int BUFFER_CHARS = 32 << 10;

  private final Reader reader;
  private final Charset charset;
  private final char[] chars = new char[BUFFER_CHARS + 1];
  private ByteBuffer bytes = ByteBuffer.allocate(0);

  Utf8Transcoder(InputStream in, Charset charset) {
    this.charset = charset;
    reader = new InputStreamReader(in, charset.newDecoder());
  }

  @Override
  public int read() throws IOException {
    return fill() ? bytes.get() & 0xFF : -1;
  }

  @Override
  public int read(byte[] into, int offset, int length) throws IOException {
    if (length > 0 && !fill()) {
      return -1;
    }
    int count = Math.min(length, bytes.remaining());
    bytes.get(into, offset, count);
    return count;
  }

  private boolean fill() throws IOException {
    try {
      int count = bytes.hasRemaining() ? 0 : reader.read(chars, 0, BUFFER_CHARS);
      if (count > 0) {
        if (Character.isHighSurrogate(chars[count - 1])) {
          chars[count++] = (char) reader.read();
        }
        bytes = UTF_8.newEncoder().encode(CharBuffer.wrap(chars, 0, count));
      }
      return bytes.hasRemaining();
    } catch (CharacterCodingException e) {
      throw new IOException("it begins as " + charset + ", but is cut short or is not that", e);
    }
  }

  @Override
  public void close() throws IOException {
    reader.close();
  }
}
