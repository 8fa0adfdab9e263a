package waves.simulation;

import java.util.Arrays;

/**
 * A heap of tasks, from which any can be taken out. Their times are kept side by side, so that
 * comparing them touches no task.
 */
final class TaskQueue {
  private static final int CHILDREN = 4;

  private double[] timesS = new double[CHILDREN];
  private Task[] tasks = new Task[CHILDREN];
  private int size;

  /** Infinite if it is empty. */
  double firstS() {
    return size == 0 ? Double.POSITIVE_INFINITY : timesS[0];
  }

  Task first() {
    return tasks[0];
  }

  void add(Task task) {
    if (size == tasks.length) {
      timesS = Arrays.copyOf(timesS, 2 * size);
      tasks = Arrays.copyOf(tasks, 2 * size);
    }
    task.queue = this;
    put(task, rise(task, size++));
  }

  void remove(Task task) {
    task.queue = null;
    Task last = tasks[--size];
    if (task.place < size) {
      put(last, sink(last, rise(last, task.place)));
    }
  }

  private int rise(Task task, int place) {
    while (place > 0 && precedes(task, (place - 1) / CHILDREN)) {
      int parent = (place - 1) / CHILDREN;
      move(parent, place);
      place = parent;
    }
    return place;
  }

  private int sink(Task task, int place) {
    for (int first = CHILDREN * place + 1; first < size; first = CHILDREN * place + 1) {
      int least = first;
      for (int child = first + 1; child < Math.min(first + CHILDREN, size); child++) {
        if (timesS[child] < timesS[least]
            || (timesS[child] == timesS[least] && precedes(tasks[child], least))) {
          least = child;
        }
      }
      if (precedes(task, least)) {
        break;
      }
      move(least, place);
      place = least;
    }
    return place;
  }

  private boolean precedes(Task task, int place) {
    return task.atS < timesS[place]
        || (task.atS == timesS[place] && task.order < tasks[place].order);
  }

  private void move(int from, int to) {
    timesS[to] = timesS[from];
    tasks[to] = tasks[from];
    tasks[to].place = to;
  }

  private void put(Task task, int place) {
    timesS[place] = task.atS;
    tasks[place] = task;
    task.place = place;
  }
}
