package org.accrete.client.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.cfg.EnumFeature;
import com.fasterxml.jackson.databind.deser.DeserializationProblemHandler;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;
import java.io.UncheckedIOException;

/** Records to JSON and back: fields in snake case, enumerations in lower case. */
public final class Json {
  /** A short token takes many times its length once it is parsed. */
  private static final int MOST_REQUEST_TOKENS = 250_000;

  private static final ObjectMapper MAPPER = mapper(StreamReadConstraints.defaults());

  /** A class of its own, so that clients never make it. */
  private static final class Requests {
    static final ObjectMapper MAPPER =
        mapper(StreamReadConstraints.builder().maxTokenCount(MOST_REQUEST_TOKENS).build());
  }

  /**
   * To ignore a misspelt field would be to do something else than was meant. Nested objects may
   * have more, since clients pass on whole entries of earlier replies.
   */
  private static final class NoUnknownFields extends DeserializationProblemHandler {
    private final Class<?> request;

    NoUnknownFields(Class<?> request) {
      this.request = request;
    }

    @Override
    public boolean handleUnknownProperty(
        DeserializationContext context,
        JsonParser parser,
        JsonDeserializer<?> deserializer,
        Object owner,
        String name)
        throws JsonMappingException {
      if (deserializer.handledType() == request) {
        throw JsonMappingException.from(
            parser, "this request has no field '" + name + "'; see /openapi.yaml for its fields");
      }
      return false;
    }
  }

  private Json() {}

  private static ObjectMapper mapper(StreamReadConstraints constraints) {
    return JsonMapper.builder(JsonFactory.builder().streamReadConstraints(constraints).build())
        .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
        .enable(EnumFeature.WRITE_ENUMS_TO_LOWERCASE)
        .enable(MapperFeature.ACCEPT_CASE_INSENSITIVE_ENUMS)
        .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
        .annotationIntrospector(new RequiredFieldIntrospector())
        .build();
  }

  public static byte[] encode(Object value) {
    try {
      return MAPPER.writeValueAsBytes(value);
    } catch (JsonProcessingException e) {
      throw new IllegalStateException(e);
    }
  }

  public static String text(Object value) {
    return new String(encode(value), UTF_8);
  }

  /** Reads untrusted bytes; throws {@link IllegalArgumentException} if they have another shape. */
  public static <T> T decode(Class<T> type, byte[] json) {
    return decode(MAPPER.reader(), type, json);
  }

  /** As {@link #decode}, and also refuses unknown fields, and a text of very many values. */
  public static <T> T decodeRequest(Class<T> type, byte[] json) {
    return decode(Requests.MAPPER.reader().withHandler(new NoUnknownFields(type)), type, json);
  }

  private static <T> T decode(ObjectReader reader, Class<T> type, byte[] json) {
    try {
      T value = reader.readValue(json, type);
      if (value == null) {
        throw new IllegalArgumentException("expected a JSON object, not null");
      }
      return value;
    } catch (JsonProcessingException e) {
      throw new IllegalArgumentException(e.getOriginalMessage(), e);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
