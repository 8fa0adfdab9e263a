package waves.scheduler.http;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.Locale;
import waves.control.proto.Command;
import waves.scheduler.api.Ack;
import waves.scheduler.api.ApiClient;
import waves.scheduler.api.EventLine;
import waves.scheduler.api.Problem;
import waves.site.Json;

/** The OpenAPI 3.1 description of the routes. */
final class OpenApi {
  private static final String JSON = "application/json";

  private final Schemas schemas = new Schemas();

  private OpenApi() {}

  static JsonNode describe(List<ApiRoute> routes) {
    var api = new OpenApi();
    ObjectNode root = Json.MAPPER.createObjectNode().put("openapi", "3.1.0");
    root.putObject("info").put("title", "waves").put("version", "1");
    ObjectNode paths = root.putObject("paths");
    for (ApiRoute route : routes) {
      String method = route.method().name().toLowerCase(Locale.ROOT);
      api.operation(route, paths.putObject(route.path()).putObject(method));
    }
    ObjectNode components = root.putObject("components");
    ObjectNode schemes = components.putObject("securitySchemes");
    schemes.putObject("certificate").put("type", "mutualTLS");
    schemes.putObject("token").put("type", "http").put("scheme", "bearer");
    components.putObject("schemas").setAll(api.schemas.named());
    return root;
  }

  private void operation(ApiRoute route, ObjectNode operation) {
    operation.put("summary", route.summary());
    ArrayNode security = operation.putArray("security");
    if (route.access() != ApiRoute.Access.ANYONE) {
      security.addObject().putArray("certificate");
    }
    if (route.access().reads() && !route.access().needsOperator()) {
      security.addObject().putArray("token");
    }
    for (ApiRoute.Parameter parameter : route.parameters()) {
      operation
          .withArrayProperty("parameters")
          .addObject()
          .put("name", parameter.name())
          .put("in", "query")
          .put("required", parameter.required())
          .set("schema", schemas.of(parameter.type()));
    }
    ObjectNode responses = Json.MAPPER.createObjectNode();
    content(responses.putObject("200").put("description", "Done."), route.response());
    if (route.request() != null) {
      ObjectNode body = operation.putObject("requestBody").put("required", true);
      content(body, route.request());
      if (route.request() == Command.class) {
        body.withObjectProperty("content").putObject(ApiClient.PROTOBUF);
      }
      if (route.response() == Ack.class) {
        content(
            responses.putObject("409").put("description", "Refused. Nothing changed."),
            route.response());
      }
    }
    String otherwise = "Not served. After 307, 429 or 503, repeat the request unchanged.";
    content(responses.putObject("default").put("description", otherwise), Problem.class);
    operation.set("responses", responses);
  }

  private void content(ObjectNode holder, Class<?> type) {
    if (type == byte[].class) {
      holder.putObject("content").putObject("application/zip");
      return;
    }
    holder
        .putObject("content")
        .putObject(
            type == String.class
                ? "text/plain"
                : type == EventLine.class ? EventLine.CONTENT_TYPE : JSON)
        .set("schema", schemas.of(type));
  }
}
