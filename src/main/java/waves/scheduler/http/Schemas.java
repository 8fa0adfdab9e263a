package waves.scheduler.http;

import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import waves.control.proto.Command;
import waves.site.Json;

/** JSON schemas of the API's records and of its command message, read from the types themselves. */
final class Schemas {
  private final Map<String, ObjectNode> named = new TreeMap<>();

  /** The schemas that those given out so far refer to. */
  Map<String, ObjectNode> named() {
    return named;
  }

  ObjectNode of(Type type) {
    if (type instanceof ParameterizedType holder) {
      ObjectNode values = of(List.of(holder.getActualTypeArguments()).getLast());
      return holder.getRawType().equals(Map.class)
          ? typed("object").set("additionalProperties", values)
          : arrayOf(values);
    }
    Class<?> raw = (Class<?>) type;
    if (raw.isArray()) {
      return arrayOf(of(raw.componentType()));
    } else if (raw.isRecord()) {
      return record(raw);
    } else if (raw == Command.class) {
      return message(Command.getDescriptor());
    } else if (raw.isEnum()) {
      ObjectNode schema = typed("string");
      sent(raw.getEnumConstants())
          .forEach(constant -> schema.withArrayProperty("enum").add(constant.toString()));
      return schema;
    }
    return switch (raw.getSimpleName()) {
      case "String" -> typed("string");
      case "boolean" -> typed("boolean");
      case "int", "Integer" -> typed("integer");
      case "long", "Long" -> typed("integer").put("format", "int64");
      case "double", "Double" -> typed("number");
      case "JsonNode" -> typed("object");
      default -> throw new IllegalArgumentException("no schema for " + raw);
    };
  }

  /** An enum's constants, without the one that only clients use. */
  static <T> List<T> sent(T[] constants) {
    return Stream.of(constants).filter(one -> !one.toString().equals("UNRECOGNIZED")).toList();
  }

  private ObjectNode record(Class<?> type) {
    ObjectNode schema = typed("object");
    ObjectNode properties = schema.putObject("properties");
    ArrayNode required = schema.putArray("required");
    for (RecordComponent part : type.getRecordComponents()) {
      String key = PropertyNamingStrategies.SnakeCaseStrategy.INSTANCE.translate(part.getName());
      required.add(key);
      if (part.getAnnotatedType().isAnnotationPresent(Nullable.class)) {
        properties
            .putObject(key)
            .putArray("oneOf")
            .add(of(part.getGenericType()))
            .add(typed("null"));
      } else {
        properties.set(key, of(part.getGenericType()));
      }
    }
    return name(type.getSimpleName(), schema);
  }

  private ObjectNode message(Descriptor type) {
    ObjectNode schema = typed("object").put("additionalProperties", false);
    ObjectNode properties = schema.putObject("properties");
    for (FieldDescriptor field : type.getFields()) {
      ObjectNode one =
          switch (field.getJavaType()) {
            case MESSAGE -> message(field.getMessageType());
            case BOOLEAN -> of(boolean.class);
            case INT -> of(int.class);
            case LONG -> of(long.class);
            case FLOAT, DOUBLE -> of(double.class);
            case STRING, ENUM, BYTE_STRING -> of(String.class);
          };
      properties.set(field.getName(), field.isRepeated() ? arrayOf(one) : one);
      if (JsonCommand.REQUIRED.contains(field)) {
        schema.withArrayProperty("required").add(field.getName());
      }
    }
    return name(type.getName(), schema);
  }

  private ObjectNode name(String name, ObjectNode schema) {
    ObjectNode earlier = named.put(name, schema);
    if (earlier != null && !earlier.equals(schema)) {
      throw new IllegalStateException("two types are called " + name);
    }
    return Json.MAPPER.createObjectNode().put("$ref", "#/components/schemas/" + name);
  }

  private static ObjectNode arrayOf(ObjectNode items) {
    return typed("array").set("items", items);
  }

  private static ObjectNode typed(String type) {
    return Json.MAPPER.createObjectNode().put("type", type);
  }
}
