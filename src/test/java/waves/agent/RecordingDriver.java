package waves.agent;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.reflect.Reflection;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.channels.ByteChannel;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import waves.agent.hypervisor.Hypervisor;
import waves.agent.hypervisor.HypervisorDriver;

/**
 * With {@code recorded:URI#FOLDER}, drives the hypervisor of that URI, and copies what it gives or
 * is given of each VM's latest stream to {@code FOLDER/VM.HOST}.
 */
public final class RecordingDriver implements HypervisorDriver {
  @Override
  public String scheme() {
    return "recorded";
  }

  @Override
  public Hypervisor attach(URI uri, String host, Runnable onLost) throws IOException {
    URI inner = URI.create(uri.getRawSchemeSpecificPart());
    Hypervisor real = HypervisorDriver.of(inner).attach(inner, host, onLost);
    return Reflection.newProxy(
        Hypervisor.class,
        (_, method, arguments) -> {
          Object result = call(real, method, arguments);
          return method.getName().matches("startSending|startReceiving")
              ? recorded(result, Path.of(uri.getFragment(), arguments[0] + "." + host))
              : result;
        });
  }

  private static ByteChannel recorded(Object channel, Path path) throws IOException {
    FileChannel file = FileChannel.open(path, CREATE, TRUNCATE_EXISTING, WRITE);
    return Reflection.newProxy(
        ByteChannel.class,
        (_, method, arguments) -> {
          if (method.getParameterCount() == 1 && arguments[0] instanceof ByteBuffer bytes) {
            int from = bytes.position();
            Object result = call(channel, method, arguments);
            file.write(bytes.slice(from, bytes.position() - from));
            return result;
          } else if (method.getName().equals("close")) {
            file.close();
          }
          return call(channel, method, arguments);
        });
  }

  private static Object call(Object target, Method method, @Nullable Object[] arguments)
      throws Throwable {
    try {
      return method.invoke(target, arguments);
    } catch (InvocationTargetException e) {
      throw e.getTargetException();
    }
  }
}
