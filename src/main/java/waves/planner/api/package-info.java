/** What the leader tells the dispatcher, and the directives that it gets back. */
@NullMarked
package waves.planner.api;

import org.jspecify.annotations.NullMarked;
