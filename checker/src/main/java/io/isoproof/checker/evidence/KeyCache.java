package io.isoproof.checker.evidence;

import io.isoproof.checker.inference.Inference;
import io.isoproof.checker.inference.KeyView;
import java.lang.ref.SoftReference;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongFunction;

/**
 * Remembers the keys that are costly to load, because each segment of a long walk may use them. Any
 * thread may use an instance, until inference continues.
 */
final class KeyCache {
  private static final int MIN_CACHED_ELEMENT_COUNT = 256;

  private final Inference inference;
  private final Map<Long, SoftReference<KeyView>> views = new ConcurrentHashMap<>();

  KeyCache(Inference inference) {
    this.inference = inference;
  }

  /** Returns a function from a key to its view, which only that worker may call. */
  LongFunction<KeyView> createLoader(int workerIndex) {
    return key -> {
      SoftReference<KeyView> reference = views.get(key);
      KeyView view = reference == null ? null : reference.get();
      if (view == null) {
        view = inference.loadKey(workerIndex, key);
        if (view.getElementCount() >= MIN_CACHED_ELEMENT_COUNT || !view.isOrdered()) {
          views.put(key, new SoftReference<>(view));
        }
      }
      return view;
    };
  }
}
