package waves.planner.work;

import java.util.List;
import java.util.Map;

/**
 * The units that start in one stretch of the night. Waves overlap: the next one takes bandwidth as
 * this one frees it.
 *
 * @param number from 1
 * @param concurrency by link, how many moves it carries at once
 */
public record Wave(
    int number,
    double startS,
    double endS,
    List<Unit> units,
    Map<String, Integer> concurrency,
    double peakChatterBytesPerS) {}
