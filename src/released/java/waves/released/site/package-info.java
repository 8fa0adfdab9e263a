/** The records of a site as release 7eb84657 had them, cut to what replay uses. */
@NullMarked
package waves.released.site;

import org.jspecify.annotations.NullMarked;
