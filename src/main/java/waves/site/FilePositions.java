package waves.site;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import waves.site.Problems.Place;

/** Where each part of a site was read from. A site that came from no file is told by position. */
final class FilePositions {
  final Map<String, Place> settings = new HashMap<>();
  final List<Place> links = new ArrayList<>();
  final List<Place> paths = new ArrayList<>();
  final List<Place> stores = new ArrayList<>();
  final List<Place> hosts = new ArrayList<>();
  final List<Place> vms = new ArrayList<>();
  final List<Place> traffic = new ArrayList<>();

  Place setting(String key) {
    return settings.getOrDefault(key, new Place("site", 0));
  }

  static Place of(List<Place> known, String part, int index) {
    return index < known.size() ? known.get(index) : new Place(part + "[" + index + "]", 0);
  }
}
