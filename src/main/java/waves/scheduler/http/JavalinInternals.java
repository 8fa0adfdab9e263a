package waves.scheduler.http;

import io.javalin.Javalin;
import io.javalin.config.JavalinConfig;
import io.javalin.http.Context;
import java.lang.reflect.Field;
import java.util.function.Consumer;
import kotlin.Lazy;
import org.eclipse.jetty.ee10.servlet.ServletContextRequest;
import org.eclipse.jetty.server.ConnectionMetaData;

/** What reaches past Javalin's API. */
final class JavalinInternals {
  private JavalinInternals() {}

  /**
   * Starts a server whose first requests may arrive together, as they do after a restart. Javalin
   * builds its servlet's settings at the first request, with no lock, and a second request at that
   * moment fails with a NullPointerException. So they are built before the port opens.
   */
  static Javalin start(Consumer<JavalinConfig> configure) {
    Javalin javalin = Javalin.create(configure);
    servletSettings(javalin).getValue();
    return javalin.start();
  }

  static ConnectionMetaData connection(Context context) {
    return ServletContextRequest.getServletContextRequest(context.req()).getConnectionMetaData();
  }

  static Lazy<?> servletSettings(Javalin javalin) {
    return (Lazy<?>)
        field(field(javalin.javalinServlet(), "httpServlet"), "servletContextConfig$delegate");
  }

  private static Object field(Object owner, String name) {
    try {
      Field field = owner.getClass().getDeclaredField(name);
      field.setAccessible(true);
      return field.get(owner);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("this release of Javalin keeps its settings elsewhere", e);
    }
  }
}
