package waves.agent;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.collect.Maps;
import com.google.common.reflect.Reflection;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.channels.ByteChannel;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import waves.agent.hypervisor.Hypervisor;
import waves.agent.hypervisor.HypervisorDriver;
import waves.agent.hypervisor.References;

/**
 * With {@code recorded:URI#FOLDER}, drives the hypervisor of that URI, and copies what it gives or
 * is given of each VM's latest stream to {@code FOLDER/VM.HOST}. While the file {@code
 * FOLDER/VM.HOST.hang} exists, each read of that VM's disks for references adds a byte to it, and
 * hangs.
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
          if (result instanceof Optional<?> found && found.orElse(null) instanceof References own) {
            return Optional.of(
                hanging(own, vm -> Path.of(uri.getFragment(), vm + "." + host + ".hang")));
          }
          return method.getName().matches("startSending|startReceiving")
              ? recorded(result, Path.of(uri.getFragment(), arguments[0] + "." + host))
              : result;
        });
  }

  private static References hanging(References real, Function<String, Path> flags) {
    return Reflection.newProxy(
        References.class,
        (_, method, arguments) ->
            method.getName().equals("disks") && arguments[0] instanceof String vm
                ? Maps.transformValues(real.disks(vm), disk -> hanging(disk, flags.apply(vm)))
                : call(real, method, arguments));
  }

  /** As with a real file, a close waits for the read that hangs. */
  private static References.Disk hanging(References.Disk disk, Path flag) {
    return () -> {
      References.Blocks blocks = disk.open();
      var reading = new ReentrantReadWriteLock();
      return Reflection.newProxy(
          References.Blocks.class,
          (_, method, arguments) -> {
            Lock lock = method.getName().equals("close") ? reading.writeLock() : reading.readLock();
            lock.lock();
            try {
              if (method.getName().equals("read") && Files.exists(flag)) {
                Files.write(flag, new byte[1], APPEND);
                while (Files.exists(flag)) {
                  Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(50));
                }
              }
              return call(blocks, method, arguments);
            } finally {
              lock.unlock();
            }
          });
    };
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
